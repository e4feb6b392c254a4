package io.tidemark.sidecar;

import com.google.common.base.Stopwatch;
import io.tidemark.api.Change;
import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.ProtocolVersion;
import io.tidemark.api.RegionSet;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.feed.ChangeBatch;
import io.tidemark.api.feed.ChangeFeed;
import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.api.feed.SnapshotPage;
import io.tidemark.api.feed.SnapshotSource;
import io.tidemark.api.feed.Watermark;
import io.tidemark.api.source.ChangeSource;
import io.tidemark.api.source.Row;
import io.tidemark.api.source.SourceWatermark;
import io.tidemark.api.source.VersionRecords;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.registry.task.TaskRegistry;
import io.tidemark.registry.timeline.Timeline;
import io.tidemark.registry.timeline.TimelinePage;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Presents each partition of a source as a group with one region. Safety does not depend on the
 * assignment: every process that reads a partition returns the same records. Thread-safe.
 */
public final class SourceFeed implements ChangeFeed, SnapshotSource, AutoCloseable {
  private final ChangeSource source;
  private final TaskRegistry registry;
  private final Timeline timeline;
  private final SourceStreams streams;
  private final PartitionAssignment assignment;
  private final LeaseRecorder leases;
  private final Supplier<ProtocolVersion> activeVersion;
  private final StoredStreamReader storedStreams = new StoredStreamReader();
  private final StorageTimes storageTimes = new StorageTimes();
  private final ReaderPool readers = new ReaderPool();

  /** Confined to the thread that calls {@link #advanceTimeline}. */
  private final Stopwatch sourceOutage = Stopwatch.createStarted();

  /** The size of the latest batch for each of its commits, from which a backlog is estimated. */
  private volatile long bytesPerVersion = 1;

  /** Joins the election of each partition as {@code processName}. */
  public SourceFeed(MetadataClient metadata, ChangeSource source, String processName) {
    this.source = source;
    registry = TaskRegistry.of(metadata);
    timeline = new Timeline(metadata, source, storageTimes);
    streams = new SourceStreams(metadata, source, timeline, storedStreams);
    activeVersion = metadata.getClusterVersion()::getActiveVersion;
    leases = new LeaseRecorder(source::readLeaseTtlSeconds, activeVersion);
    assignment = new PartitionAssignment(metadata, processName);
    assignment.updateElections(
        IntStream.range(0, source.listPartitions().size())
            .mapToObj(PartitionAssignment::toGroup)
            .collect(Collectors.toSet()));
  }

  @Override
  public Set<GroupId> listLedGroups() {
    return assignment.listGroups();
  }

  @Override
  public void addLeadershipListener(Runnable listener) {
    assignment.addListener(listener);
  }

  @Override
  public void monitorUploads(Supplier<Map<String, Duration>> uploadAges) {
    assignment.monitorUploads(
        () -> storedStreams.addReadAges(uploadAges.get(), registry.getCachedState()));
  }

  @Override
  public OffsetRange openStream(
      GroupId group, IncarnationId incarnation, long registryVersion, long baselineTs) {
    return streams.openStream(group, incarnation);
  }

  @Override
  public void commitCursor(GroupId group, IncarnationId incarnation, long offset) {
    streams.raiseCursor(group, incarnation, offset);
  }

  @Override
  public Watermark closeTimestamp(GroupId group) {
    return createWatermark(group, timeline.advanceTimeline());
  }

  @Override
  public Watermark closeTimestamp(GroupId group, long baselineTs) {
    TimelinePage page = timeline.advanceTimeline();
    Timeline.checkOrigin(page, baselineTs);
    return createWatermark(group, page);
  }

  private Watermark createWatermark(GroupId group, TimelinePage page) {
    return new Watermark(
        group,
        page.getLastEntry().timestamp(),
        page.closedTs(),
        /* retentionTs= */ page.originTs(),
        RegionSet.of(getRange(group)));
  }

  @Override
  public ChangeBatch readChanges(GroupId group, OffsetRange offsets, int maxBytes) {
    int partition = PartitionAssignment.toPartition(group);
    ChangeBatch batch;
    try {
      batch =
          readers.readBatch(
              group,
              offsets,
              maxBytes,
              () -> new PartitionReader(source, timeline, partition, offsets.first()));
    } catch (HistoryUnavailableException e) {
      streams.failTasksThatNeed(group, offsets.first(), e);
      throw e;
    }
    checkReadableByAllServers(batch);
    streams.recordReadOffset(batch.getNextOffset());
    long commitCount = batch.changes().stream().mapToLong(Change::commitTs).distinct().count();
    long byteCount = batch.changes().stream().mapToLong(Change::getLogicalBytes).sum();
    bytesPerVersion = Math.max(1, byteCount / Math.max(1, commitCount));
    return batch.withChanges(leases.completeLeases(batch.changes()));
  }

  private void checkReadableByAllServers(ChangeBatch batch) {
    if (!activeVersion.get().isAtLeast(ProtocolVersion.V4)
        && (!batch.rangeDeletes().isEmpty()
            || batch.changes().stream().anyMatch(change -> change.mergeOperator() != null))) {
      throw new UnavailableException(
          "merge records and range deletes wait until every server runs release 0.7.0 or later");
    }
  }

  /** Counts only the versions in the newest page of the timeline, so that it needs no I/O. */
  @Override
  public long estimateBacklogBytes(GroupId group, long offset) {
    TimelinePage page = timeline.getCachedPage();
    if (page.entries().isEmpty()) {
      return 0;
    }
    long version =
        page.findInterval(offset)
            .map(interval -> interval.getVersion(offset))
            .orElse(page.entries().getFirst().version() - 1);
    return (page.getLastEntry().version() - version) * bytesPerVersion;
  }

  @Override
  public SnapshotPage scanSnapshot(GroupId group, KeyRanges ranges, long snapshotTs, int maxBytes) {
    List<KeyRange> parts = ranges.clip(getRange(group));
    if (parts.isEmpty()) {
      return new SnapshotPage(KeyRanges.of(), List.of());
    }
    try {
      return scanRange(parts.getFirst(), snapshotTs, maxBytes);
    } catch (HistoryUnavailableException e) {
      streams.failTasksStartedAt(group, snapshotTs, e);
      throw e;
    }
  }

  private SnapshotPage scanRange(KeyRange range, long snapshotTs, int maxBytes) {
    TimelinePage.Interval interval = timeline.readInterval(snapshotTs);
    long version = interval.getVersion(snapshotTs);
    if (range.encloses(VersionRecords.RANGE)) {
      return new SnapshotPage(
          KeyRanges.of(VersionRecords.RANGE),
          List.of(VersionRecords.createRecord(version, snapshotTs)));
    }
    SourceWatermark watermark =
        version == interval.start().version() ? interval.start() : interval.getEndWatermark();
    List<Row> rows = source.scanSnapshot(watermark, version, range, maxBytes);
    // A store that was replaced meanwhile may have answered for its own version of that number.
    Timeline.checkOrigin(timeline.advanceTimeline(), snapshotTs);
    Key endKey = rows.isEmpty() ? range.endKey() : rows.getLast().key().getSuccessor();
    return new SnapshotPage(
        KeyRanges.of(new KeyRange(range.startKey(), endKey)),
        leases.completeLeases(
            rows.stream()
                .map(row -> new Change(row.key(), snapshotTs, row.value(), row.lease()))
                .toList()));
  }

  private KeyRange getRange(GroupId group) {
    int partition = PartitionAssignment.toPartition(group);
    List<KeyRange> ranges = source.listPartitions();
    if (partition < 0 || partition >= ranges.size()) {
      throw new UnavailableException(
          "the source has no group %s; it has groups 1 to %d".formatted(group, ranges.size()));
    }
    return ranges.get(partition);
  }

  /** Gives commits their times also while no task uploads, because one can start in the past. */
  void advanceTimeline() {
    assignment.resignIfStalled(sourceOutage.elapsed());
    if (assignment.listGroups().isEmpty()) {
      timeline.refreshStorageClocks();
    } else {
      timeline.advanceTimeline();
    }
    sourceOutage.reset().start();
  }

  /** Fails the tasks whose loss of history no read would notice. */
  public void checkTasks() {
    streams.checkTasks(assignment.listGroups());
  }

  void releaseHistory() {
    readers.closeIdleReaders();
    if (assignment.listGroups().contains(PartitionAssignment.toGroup(0))
        && !timeline.getCachedPage().entries().isEmpty()) {
      streams.releaseHistory();
    }
  }

  @Override
  public void close() {
    assignment.close();
    readers.close();
    storageTimes.close();
  }
}

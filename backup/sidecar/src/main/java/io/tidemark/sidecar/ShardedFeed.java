package io.tidemark.sidecar;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Sets;
import io.tidemark.api.Change;
import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.RegionSet;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.Timestamps;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.feed.ChangeBatch;
import io.tidemark.api.feed.ChangeFeed;
import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.api.feed.SnapshotPage;
import io.tidemark.api.feed.SnapshotSource;
import io.tidemark.api.feed.Watermark;
import io.tidemark.api.source.Row;
import io.tidemark.api.source.Shard;
import io.tidemark.api.source.ShardDirectory;
import io.tidemark.api.source.ShardedSource;
import io.tidemark.api.source.SourceWatermark;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.topology.Member;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.metadata.topology.Membership;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.registry.task.TaskRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Presents each shard of a source as a group with one region, and its directory as one more group.
 * The cursors are the offsets in {@code checkpoint.json}. Safety does not depend on the assignment:
 * every process that reads a shard returns the same records. Thread-safe.
 */
final class ShardedFeed implements ChangeFeed, SnapshotSource, AutoCloseable {
  private final MetadataClient metadata;
  private final ShardedSource source;
  private final TaskRegistry registry;
  private final DirectoryHistory directories;
  private final PartitionAssignment assignment;
  private final StoredStreamReader storedStreams = new StoredStreamReader();
  private final ReaderPool readers = new ReaderPool();

  /** Confined to the thread that calls {@link #refreshShards}. */
  private final Stopwatch directoryOutage = Stopwatch.createStarted();

  private volatile Map<GroupId, Shard> shardsByGroup = Map.of();

  ShardedFeed(MetadataClient metadata, ShardedSource source, String processName) {
    this.metadata = metadata;
    this.source = source;
    registry = TaskRegistry.of(metadata);
    directories = new DirectoryHistory(metadata, source);
    assignment = new PartitionAssignment(metadata, processName);
  }

  /** Joins the election of every shard whose log a task may still need. */
  void refreshShards() {
    assignment.resignIfStalled(directoryOutage.elapsed());
    readers.closeIdleReaders();
    // The first directory must not be later than the start of a task that is being registered.
    registry.getCachedState().listLiveTasks().stream()
        .mapToLong(TaskRecord::holdTs)
        .min()
        .ifPresent(this::joinElections);
    directoryOutage.reset().start();
  }

  private void joinElections(long afterTs) {
    shardsByGroup =
        readDirectory(afterTs).shards().stream()
            .filter(shard -> !shard.isRemovedAt(afterTs))
            .collect(Collectors.toUnmodifiableMap(Shard::group, shard -> shard));
    assignment.updateElections(Sets.union(shardsByGroup.keySet(), Set.of(ShardDirectory.GROUP)));
    Membership membership = metadata.getMembership();
    Set<String> liveNames = membership.readLiveNames();
    assignment.shareGroups(
        membership.getCachedMembers(MemberRole.NODE).stream()
            .map(Member::name)
            .filter(liveNames::contains)
            .collect(Collectors.toSet()));
  }

  private ShardDirectory readDirectory(long afterTs) {
    ShardDirectory directory;
    try {
      directory = directories.advanceDirectory(afterTs);
    } catch (HistoryUnavailableException e) {
      throw failTasks(task -> task.holdTs() <= afterTs, e);
    }
    // A task from before the origin may have other shards under the same groups.
    Predicate<TaskRecord> isOlder = task -> task.spec().startTs() < directory.originTs();
    if (afterTs < directory.originTs()
        || registry.getCachedState().listLiveTasks().stream().anyMatch(isOlder)) {
      String reason =
          "the shards before %s are unknown".formatted(Timestamps.format(directory.originTs()));
      var _ = failTasks(isOlder, new HistoryUnavailableException(reason));
      throw new UnavailableException(reason);
    }
    return directory;
  }

  private Shard getShard(GroupId group) {
    Shard shard = shardsByGroup.get(group);
    if (shard == null) {
      throw new UnavailableException("this sidecar knows no shard " + group);
    }
    return shard;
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
    if (group.equals(ShardDirectory.GROUP)) {
      return new OffsetRange(0, 0);
    }
    TaskRecord task =
        registry
            .readState()
            .findTask(incarnation)
            .filter(TaskRecord::isLive)
            .orElseThrow(
                () -> new UnavailableException("incarnation " + incarnation + " has ended"));
    return readStoredOffsets(task, getShard(group));
  }

  private OffsetRange readStoredOffsets(TaskRecord task, Shard shard) {
    long firstOffset = ShardReader.getFirstOffset(shard, task.spec().startTs());
    return new OffsetRange(
        firstOffset,
        storedStreams.readStream(task.spec(), shard.group()).recordedOffset().orElse(firstOffset));
  }

  /** Does nothing: the owner has recorded {@code offset} in the checkpoint. */
  @Override
  public void commitCursor(GroupId group, IncarnationId incarnation, long offset) {}

  @Override
  public Watermark closeTimestamp(GroupId group) {
    return closeTimestamp(group, source.readTimestamp());
  }

  @Override
  public Watermark closeTimestamp(GroupId group, long baselineTs) {
    if (group.equals(ShardDirectory.GROUP)) {
      return DirectoryCoverage.createWatermark(readDirectory(baselineTs), baselineTs);
    }
    Shard shard = getShard(group);
    long closedTs =
        Math.min(
            advanceWatermark(shard, baselineTs).version(),
            shard.removedTs().orElse(Long.MAX_VALUE));
    if (closedTs < shard.addedTs()) {
      throw new UnavailableException(
          "the watermark of shard %s has not reached its addition at %s"
              .formatted(group, Timestamps.format(shard.addedTs())));
    }
    return new Watermark(
        group, /* offset= */ closedTs, closedTs, /* retentionTs= */ 0, RegionSet.of(shard.range()));
  }

  /** Returns a recorded watermark of the history that the shard had at {@code baselineTs}. */
  private SourceWatermark advanceWatermark(Shard shard, long baselineTs) {
    var history = new ShardHistory(metadata, source, shard);
    ShardHistory.State state = history.advanceWatermark();
    try {
      history.checkOrigin(state, baselineTs);
    } catch (HistoryUnavailableException e) {
      throw failTasks(task -> task.spec().startTs() < state.originTs(), e);
    }
    return state.toWatermark();
  }

  @Override
  public ChangeBatch readChanges(GroupId group, OffsetRange offsets, int maxBytes) {
    Shard shard = getShard(group);
    try {
      return readers.readBatch(
          group,
          offsets,
          maxBytes,
          () ->
              new ShardReader(
                  source, shard, new ShardHistory(metadata, source, shard), offsets.first()));
    } catch (HistoryUnavailableException e) {
      throw failTasks(task -> readStoredOffsets(task, shard).last() <= offsets.first(), e);
    }
  }

  /** A shard may have a commit at any time, so its backlog is never known to be empty. */
  @Override
  public long estimateBacklogBytes(GroupId group, long offset) {
    return group.equals(ShardDirectory.GROUP) ? 0 : 1;
  }

  @Override
  public SnapshotPage scanSnapshot(GroupId group, KeyRanges ranges, long snapshotTs, int maxBytes) {
    if (group.equals(ShardDirectory.GROUP)) {
      return new SnapshotPage(
          DirectoryCoverage.selectUnownedRanges(readDirectory(snapshotTs), ranges, snapshotTs),
          List.of());
    }
    Shard shard = getShard(group);
    List<KeyRange> parts = ranges.clip(shard.range());
    if (parts.isEmpty() || shard.addedTs() > snapshotTs) {
      return new SnapshotPage(
          new KeyRanges(parts), List.of()); // The stream has a new shard's rows.
    }
    SourceWatermark watermark = advanceWatermark(shard, snapshotTs);
    long pageTs = Math.min(watermark.version(), shard.removedTs().orElse(Long.MAX_VALUE));
    if (pageTs < snapshotTs) {
      return new SnapshotPage(KeyRanges.of(), List.of());
    }
    KeyRange range = parts.getFirst();
    List<Row> rows = source.scanSnapshot(shard, watermark, pageTs, range, maxBytes);
    Key endKey = rows.isEmpty() ? range.endKey() : rows.getLast().key().getSuccessor();
    return new SnapshotPage(
        KeyRanges.of(new KeyRange(range.startKey(), endKey)),
        rows.stream().map(row -> new Change(row.key(), pageTs, row.value(), row.lease())).toList(),
        OptionalLong.of(pageTs));
  }

  /** Fails the live tasks that need the lost history, and returns {@code cause}. */
  private HistoryUnavailableException failTasks(
      Predicate<TaskRecord> needsHistory, HistoryUnavailableException cause) {
    for (TaskRecord task : registry.readState().listLiveTasks()) {
      try {
        if (needsHistory.test(task)) {
          SourceStreams.failTask(registry, task, cause);
        }
      } catch (TidemarkException e) {
        cause.addSuppressed(e); // One task's storage must not delay the decision for the others.
      }
    }
    return cause;
  }

  @Override
  public void close() {
    assignment.close();
    readers.close();
  }
}

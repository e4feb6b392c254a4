package io.tidemark.restore;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.RegionSet;
import io.tidemark.api.TaskName;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.FlushReport;
import io.tidemark.api.feed.Lineage;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.api.feed.Predecessor;
import io.tidemark.api.feed.RegionWatermark;
import io.tidemark.api.feed.StreamFlush;
import io.tidemark.api.feed.Watermark;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointCodec;
import io.tidemark.archive.checkpoint.Publication;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.archive.format.SealedFile;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.archive.proto.SegmentFooter;
import io.tidemark.catalog.Backup;
import io.tidemark.coverage.ReportCodec;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Writes a backup as agents and a coordinator would, and keeps a model of the committed writes. */
public final class TestBackup {
  public static final long START_TS = Timestamps.fromMillis(1_800_000_000_000L);
  public static final BackupLayout LAYOUT =
      new BackupLayout(new TaskName("payments"), new IncarnationId("first"));

  private final Path directory;
  private final ObjectStore store;
  private final Encryption encryption;
  private final List<Change> history = new ArrayList<>();
  private final Map<GroupId, OffsetRange> flushedStreams = new HashMap<>();
  private final long startTs;
  private long currentTs;
  private long nextRunId;

  public TestBackup(Path directory, Encryption encryption) {
    this(directory, encryption, START_TS);
  }

  public TestBackup(Path directory, Encryption encryption, long startTs) {
    this.startTs = startTs;
    this.currentTs = startTs;
    this.directory = directory;
    this.store = ObjectStores.open("file://" + directory);
    this.encryption = encryption;
  }

  public static Change createPut(String key, long commitTs, String value) {
    return new Change(Key.ofUtf8(key), commitTs, ByteString.copyFromUtf8(value));
  }

  /** Issues a timestamp in a new millisecond. */
  public long issueTimestamp() {
    currentTs += Timestamps.fromMillis(1);
    return currentTs;
  }

  public ObjectStore getStore() {
    return store;
  }

  public Path getPath(String objectName) {
    return directory.resolve(objectName);
  }

  public Backup openBackup() {
    return Backup.open(store, LAYOUT, encryption);
  }

  /** Writes the base snapshot with one file for each of {@code fileRanges}. */
  public void writeSnapshot(KeyRanges taskRanges, List<KeyRange> fileRanges, Change... state) {
    history.addAll(List.of(state));
    List<FileReference> files = new ArrayList<>();
    for (KeyRange range : fileRanges) {
      SealedFile file =
          createWriter(Stream.of(state).filter(change -> range.contains(change.key())))
              .sealSnapshotFile(startTs, KeyRanges.of(range));
      String name = LAYOUT.generateSnapshotFileName(startTs);
      store.putImmutable(name, file.content());
      files.add(file.metadata().toReference(name));
    }
    store.putImmutable(
        LAYOUT.getManifestName(startTs),
        createWriter(Stream.of()).sealManifest(startTs, taskRanges, files).content());
  }

  public void writeSnapshot(Change... state) {
    writeSnapshot(KeyRanges.ALL, List.of(KeyRange.ALL), state);
  }

  /** Publishes {@code checkpointTs} whether or not the segments prove it. */
  public void publishCheckpoint(long checkpointTs) {
    publishCheckpoint(checkpointTs, Map.of());
  }

  public void publishCheckpoint(long checkpointTs, Map<GroupId, Lineage> lineages) {
    var task =
        new TaskDescriptor(
            LAYOUT.task(),
            LAYOUT.incarnation(),
            "source",
            startTs,
            Optional.empty(),
            encryption.isEnabled());
    String snapshot = LAYOUT.toRelativeName(LAYOUT.getManifestName(startTs));
    var checkpoint =
        Checkpoint.createSynthetic(
            task, new Publication(checkpointTs, snapshot, flushedStreams, lineages));
    store.deleteObjects(List.of(LAYOUT.getCheckpointName()));
    store.putImmutable(LAYOUT.getCheckpointName(), CheckpointCodec.encodeCheckpoint(checkpoint));
  }

  /** Returns every committed write, in commit order. */
  public List<Change> getHistory() {
    return history;
  }

  /** Returns the live keys of the model at {@code timestamp}, in key order. */
  public List<Change> getExpectedState(long timestamp) {
    Map<Key, Change> state = new TreeMap<>();
    history.stream()
        .filter(change -> change.commitTs() <= timestamp)
        .forEach(change -> state.put(change.key(), change));
    return state.values().stream().filter(change -> change.value() != null).toList();
  }

  private BlockFileWriter createWriter(Stream<Change> changes) {
    var writer = new BlockFileWriter(LAYOUT.incarnation(), encryption);
    changes.sorted(Change.STORAGE_ORDER).forEach(writer::addChange);
    return writer;
  }

  public Group addGroup(int id, KeyRange... regions) {
    return new Group(new GroupId(id), RegionSet.of(regions));
  }

  /** A replication group and the agent of its leader. */
  public final class Group {
    private final GroupId id;
    private final List<Change> changelog = new ArrayList<>();
    private final List<Predecessor> predecessors = new ArrayList<>();
    private final List<Lineage.LeaderEpoch> epochs =
        Lists.newArrayList(new Lineage.LeaderEpoch(0, 0));
    private RegionSet regions;
    private int cursor;
    private long entryIndex;
    private long runId = nextRunId++;
    private long sequence;
    private FlushReport parent;

    private Group(GroupId id, RegionSet regions) {
      this.id = id;
      this.regions = regions;
    }

    /** Commits a put, or a delete if {@code value} is null, and returns its timestamp. */
    @CanIgnoreReturnValue
    public long commitWrite(String key, String value) {
      var change =
          new Change(
              Key.ofUtf8(key),
              issueTimestamp(),
              value == null ? null : ByteString.copyFromUtf8(value));
      history.add(change);
      changelog.add(change);
      return change.commitTs();
    }

    /** Adds a record from before the task's start that the changelog has not yet truncated. */
    public void addUntruncatedRecord(Change change) {
      changelog.add(change);
    }

    public void moveRegion(KeyRange region, Group target) {
      predecessors.stream()
          .filter(predecessor -> predecessor.range().equals(region))
          .forEach(target.predecessors::add);
      predecessors.removeIf(predecessor -> predecessor.range().equals(region));
      target.predecessors.add(new Predecessor(region, id, changelog.size(), issueTimestamp()));
      regions = regions.without(region);
      target.regions = target.regions.with(region);
    }

    /** Returns the lineage of the last flush. */
    public Lineage getLineage() {
      return parent.streams().getFirst().watermark().lineage();
    }

    /** Starts a new run, which uploads the last {@code repeatedCount} flushed records again. */
    public void changeLeader(int repeatedCount) {
      cursor = Math.max(0, cursor - repeatedCount);
      runId = nextRunId++;
      parent = null;
    }

    /** Continues under a new leader that has lost the last entry, of {@code lostCount} records. */
    public void rollBackChangelog(int lostCount) {
      changelog.subList(changelog.size() - lostCount, changelog.size()).clear();
      changeLeader(lostCount);
      epochs.add(new Lineage.LeaderEpoch(runId, entryIndex));
    }

    /** Uploads a segment with a delta report, and returns its name. */
    @CanIgnoreReturnValue
    public String flushSegment() {
      return flushSegment(startTs, List.of());
    }

    @CanIgnoreReturnValue
    public String flushSegment(long retentionTs, List<RegionWatermark> lockedRegions) {
      var watermark =
          new Watermark(
              id,
              changelog.size(),
              issueTimestamp(),
              retentionTs,
              regions,
              lockedRegions,
              predecessors,
              List.of(),
              new Lineage(++entryIndex, currentTs, epochs));
      var report =
          new FlushReport(
              LAYOUT.incarnation(),
              "node-" + id,
              runId,
              sequence++,
              List.of(new StreamFlush(0, watermark)));
      var footer = SegmentFooter.newBuilder().setReport(ReportCodec.encodeReport(report, parent));
      footer
          .addIntervalsBuilder()
          .setGroup(id.value())
          .setFirstOffset(cursor)
          .setLastOffset(changelog.size());
      String name =
          LAYOUT.getSegmentName(
              Timestamps.toInstant(watermark.closedTs()), report.node(), runId, report.sequence());
      store.putImmutable(
          name,
          createWriter(changelog.stream().skip(cursor)).sealSegment(footer.build()).content());
      cursor = changelog.size();
      parent = report;
      flushedStreams.put(id, new OffsetRange(0, cursor));
      return name;
    }
  }
}

package io.tidemark.compactor;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.tidemark.agent.flush.FlushRun;
import io.tidemark.agent.flush.Segment;
import io.tidemark.api.Change;
import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.RegionSet;
import io.tidemark.api.TaskName;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.ChangeBatch;
import io.tidemark.api.feed.Decision;
import io.tidemark.api.feed.Dependency;
import io.tidemark.api.feed.DependencyCheck;
import io.tidemark.api.feed.FinalWatermark;
import io.tidemark.api.feed.Lineage;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.api.feed.OpenLock;
import io.tidemark.api.feed.Watermark;
import io.tidemark.api.feed.WatermarkWithLocks;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointCodec;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.checkpoint.ParentLink;
import io.tidemark.archive.checkpoint.Publication;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.archive.format.LogObjects;
import io.tidemark.archive.format.SealedFile;
import io.tidemark.archive.proto.FileFooter;
import io.tidemark.archive.proto.SnapshotManifest;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.window.Pins;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.scan.ScanTotals;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.restore.verify.BackupVerifier;
import io.tidemark.restore.verify.VerificationRequest;
import io.tidemark.runtime.config.MaintenanceConfig;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectSummary;
import io.tidemark.storage.WriteResult;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;

/**
 * A backup whose segments the agent's {@link FlushRun} seals, and the record of what was committed.
 */
final class AgentWrittenBackup {
  static final long START_TS = Timestamps.fromInstant(Instant.parse("2027-01-01T00:00:00Z"));
  static final Duration RESTORE_DURATION = Duration.ofSeconds(10);

  private static final int KEY_COUNT = 50;

  /** A sealed segment that is not in storage yet. */
  record Upload(String name, byte[] content, long closedTs) {}

  /** One group, led by its own node. */
  final class Group {
    private final GroupId id;
    private final long firstOffset;
    private final FlushRun run;
    private final List<Change> changelog = new ArrayList<>();
    private final Map<Change, Decision> decisionsByChange = new HashMap<>();
    private final List<OpenLock> openLocks = new ArrayList<>();
    RegionSet regions;
    List<FinalWatermark> releasedRegions = List.of();

    /** The only epoch of the group's lineage, whose index is the time since the start, or null. */
    Lineage.LeaderEpoch epoch;

    List<Dependency> dependencies = List.of();
    long dependencyListingTs;
    long rejoinTs;

    private Group(int number, RegionSet regions) {
      this(number, regions, /* firstOffset= */ 0);
    }

    private Group(int number, RegionSet regions, long firstOffset) {
      this.firstOffset = firstOffset;
      this.regions = regions;
      id = new GroupId(number);
      run =
          new FlushRun(
              new FlushRun.Settings(
                  layout.incarnation(),
                  KeyRanges.ALL,
                  task.startTs(),
                  "node-" + number,
                  Integer.MAX_VALUE,
                  30),
              number);
      run.resumeStream(id, new OffsetRange(firstOffset, firstOffset));
    }

    private OffsetRange getOffsets() {
      return new OffsetRange(firstOffset, firstOffset + changelog.size());
    }

    /** Commits a put, or sometimes a delete. */
    void commitWrite(String key) {
      byte[] value = new byte[random.nextInt(100)];
      random.nextBytes(value);
      commitWrite(key, random.nextInt(4) == 0 ? null : ByteString.copyFrom(value));
    }

    /** Commits a put, or a delete if {@code value} is null. */
    void commitWrite(String key, ByteString value) {
      var change = new Change(Key.ofUtf8(key), ++nowTs, value);
      changelog.add(change);
      history.add(change);
    }

    /** Prewrites a secondary key, which every later watermark passes. A null value is a delete. */
    @CanIgnoreReturnValue
    OpenLock lockKey(String key, ByteString value) {
      logsDecisions = true;
      long startTs = ++nowTs;
      var lock = new OpenLock(Key.ofUtf8(key), startTs, ++nowTs, value);
      openLocks.add(lock);
      return lock;
    }

    /** Commits the transaction of {@code secondary} at its primary key. Returns the timestamp. */
    @CanIgnoreReturnValue
    long commitPrimary(String key, OpenLock secondary) {
      commitWrite(key, ByteString.copyFromUtf8("primary"));
      Change change = changelog.getLast();
      decisionsByChange.put(change, new Decision(change.key(), secondary.startTs(), nowTs));
      history.add(secondary.toChange(nowTs));
      history.sort(Comparator.comparingLong(Change::commitTs).thenComparing(Change::key));
      return nowTs;
    }

    void commitLock(OpenLock lock, long commitTs) {
      openLocks.remove(lock);
      changelog.add(lock.toChange(commitTs));
    }

    private ChangeBatch readChanges(OffsetRange offsets) {
      List<Change> changes =
          changelog.subList(
              (int) (offsets.first() - firstOffset), (int) (offsets.last() - firstOffset));
      return new ChangeBatch(
          offsets.first(),
          changes,
          logsDecisions
              ? changes.stream().map(decisionsByChange::get).filter(Objects::nonNull).toList()
              : null);
    }

    Upload sealSegment() {
      run.beginFlushWithLocks(
          List.of(
              new WatermarkWithLocks(
                  new Watermark(
                          id,
                          getOffsets().last(),
                          nowTs,
                          task.startTs(),
                          regions,
                          List.of(),
                          List.of(),
                          releasedRegions,
                          epoch == null
                              ? Lineage.UNTRACKED
                              : new Lineage(nowTs - START_TS, nowTs, List.of(epoch)),
                          dependencies,
                          new DependencyCheck(rejoinTs, 0, 0))
                      .omitDependenciesAfter(dependencyListingTs),
                  openLocks)));
      Segment segment = run.sealSegment((_, offsets, _) -> readChanges(offsets));
      return new Upload(
          segment.getObjectName(layout), segment.encodeObject(createWriter()), segment.closedTs());
    }
  }

  final ObjectStore store;
  final BackupLayout layout = new BackupLayout(new TaskName("ledger"), IncarnationId.generate());
  final List<Change> history = new ArrayList<>();
  final Group lowGroup;
  final Group highGroup;
  final Group emptyGroup;

  Encryption encryption;

  private TaskDescriptor task;
  private final Random random = new Random(1);
  private final Map<GroupId, OffsetRange> publishedStreams = new HashMap<>();
  private long nowTs;
  private boolean logsDecisions;

  AgentWrittenBackup(ObjectStore store, Encryption encryption, Optional<Duration> retention) {
    this(store, encryption, retention, Optional.empty());
  }

  private AgentWrittenBackup(
      ObjectStore store,
      Encryption encryption,
      Optional<Duration> retention,
      Optional<ParentLink> parent) {
    nowTs =
        parent.map(link -> Timestamps.plus(link.restoredTs(), RESTORE_DURATION)).orElse(START_TS);
    this.store = store;
    this.encryption = encryption;
    if (store instanceof InMemoryObjectStore memory) {
      memory.clock = this::getNow;
    }
    task =
        new TaskDescriptor(
            layout.task(),
            layout.incarnation(),
            parent.isEmpty() ? "cluster" : "cluster-" + layout.incarnation(),
            nowTs,
            retention,
            encryption.isEnabled(),
            parent);
    lowGroup = new Group(1, RegionSet.of(KeyRange.ofUtf8("", "m")));
    highGroup = new Group(2, RegionSet.of(KeyRange.ofUtf8("m", "")));
    emptyGroup = new Group(3, RegionSet.EMPTY);
    if (parent.isEmpty()) {
      writeBaseSnapshot();
    }
  }

  /** Returns a group for all keys, to use instead of the others. */
  Group createSingleGroup(long firstOffset) {
    return new Group(4, RegionSet.of(KeyRange.ALL), firstOffset);
  }

  /** Starts an unpublished child whose base is the state at {@code restoredTs}. */
  AgentWrittenBackup continueBackup(long restoredTs) {
    var child =
        new AgentWrittenBackup(
            store,
            encryption,
            task.retention(),
            Optional.of(
                new ParentLink(layout.incarnation(), restoredTs, /* hasAllRanges= */ true)));
    new CheckpointStore(store, child.layout).createCheckpoint(child.task);
    Pins.addPin(openBackup(), child.layout.incarnation(), restoredTs);
    var manifest =
        SnapshotManifest.newBuilder()
            .setSnapshotTs(child.nowTs)
            .addAllTaskRanges(KeyRanges.ALL.toMessages())
            .setParent(child.task.parent().orElseThrow().toMessage());
    store.putImmutable(
        child.layout.getManifestName(child.nowTs),
        child.createWriter().sealFile(FileFooter.newBuilder().setManifest(manifest)).content());
    history.stream().filter(change -> change.commitTs() <= restoredTs).forEach(child.history::add);
    return child;
  }

  private void writeBaseSnapshot() {
    history.add(new Change(Key.ofUtf8("before-the-task"), START_TS, ByteString.EMPTY));
    BlockFileWriter writer = createWriter();
    writer.addChange(history.getFirst());
    SealedFile file = writer.sealSnapshotFile(START_TS, KeyRanges.ALL);
    String name = layout.generateSnapshotFileName(START_TS);
    store.putImmutable(name, file.content());
    store.putImmutable(
        layout.getManifestName(START_TS),
        createWriter()
            .sealManifest(START_TS, KeyRanges.ALL, List.of(file.metadata().toReference(name)))
            .content());
  }

  /** Commits random writes to both groups, flushing and publishing once per simulated second. */
  void runWorkload(int secondCount, int writesPerGroup) {
    for (int second = 0; second < secondCount; second++) {
      for (int index = 0; index < writesPerGroup; index++) {
        lowGroup.commitWrite("a" + random.nextInt(KEY_COUNT));
        highGroup.commitWrite("n" + random.nextInt(KEY_COUNT));
      }
      flushGroups(lowGroup, highGroup);
    }
  }

  /** Advances time by a second, stores a segment of each of {@code groups}, and publishes. */
  void flushGroups(Group... groups) {
    advanceTime(Duration.ofSeconds(1));
    for (Group group : groups) {
      finishUpload(group.sealSegment());
    }
    publishCheckpoint(groups);
  }

  /** Publishes the current time, with the whole changelog of each of {@code groups}. */
  void publishCheckpoint(Group... groups) {
    for (Group group : groups) {
      publishedStreams.put(group.id, group.getOffsets());
    }
    var publication =
        new Publication(
            nowTs, layout.toRelativeName(layout.getManifestName(task.startTs())), publishedStreams);
    byte[] content =
        CheckpointCodec.encodeCheckpoint(Checkpoint.createSynthetic(task, publication));
    String name = layout.getCheckpointName();
    assertThat(
            store
                .getObject(name)
                .map(old -> store.replaceObject(name, content, old.etag()))
                .orElseGet(() -> store.createObject(name, content)))
        .isInstanceOf(WriteResult.Accepted.class);
  }

  /** Stores another retention, as {@code task update} does. */
  void updateRetention(Duration retention) {
    task = task.withRetention(Optional.of(retention));
    publishCheckpoint();
  }

  void finishUpload(Upload upload) {
    store.putImmutable(upload.name(), upload.content());
  }

  /** Stores {@code uploads} as one combined object, and returns its name. */
  String storeCombined(List<Upload> uploads) {
    long closedTs = uploads.stream().mapToLong(Upload::closedTs).max().orElseThrow();
    String name = layout.generateCombinedName(Timestamps.toInstant(closedTs), "node-1", Set.of());
    store.putImmutable(name, LogObjects.combineSegments(Lists.transform(uploads, Upload::content)));
    return name;
  }

  void advanceTime(Duration duration) {
    nowTs = Timestamps.plus(nowTs, duration);
  }

  Instant getNow() {
    return Timestamps.toInstant(nowTs);
  }

  /** Returns maintenance that runs on this backup's simulated time. */
  MaintenanceSchedule createSchedule(
      MaintenanceConfig config, SortResources resources, long fileBufferBytes) {
    return new MaintenanceSchedule(
        new BackupMaintainer(config, resources, fileBufferBytes, this::getNow),
        config,
        this::getNow);
  }

  Backup openBackup() {
    return Backup.open(store, layout, encryption);
  }

  List<String> listNames(String directory) {
    return store.listObjects(directory).map(ObjectSummary::name).toList();
  }

  /**
   * Verifies the window, and compares every version and the state at several times with the
   * history.
   */
  void assertWindowIsExact() {
    assertWindowIsExact(openBackup());
  }

  void assertWindowIsExact(Backup backup) {
    var resources = new SortResources(SortResources.forProcess().temporaryDirectory(), 16 << 20, 1);
    var reader = new BackupReader(backup, resources);
    long earliestTs = backup.getEarliestTs();
    long checkpointTs = backup.getCheckpointTs();
    var verifier = new BackupVerifier(VerificationRequest.FULL, resources);
    ScanTotals totals = verifier.verifyBackup(backup).totals();
    var checked = verifier.verifyWithChecksum(backup, ScanTotals.EMPTY, _ -> {});
    assertThat(checked.checksum()).isEqualTo(reader.computeChecksum(checkpointTs, KeyRanges.ALL));
    assertThat(checked.progress().totals().recordCount()).isEqualTo(totals.recordCount());

    List<Change> versions = new ArrayList<>();
    reader.exportChanges(earliestTs, checkpointTs, KeyRanges.ALL, versions::add);
    assertThat(versions)
        .isEqualTo(
            history.stream()
                .filter(
                    change -> change.commitTs() > earliestTs && change.commitTs() <= checkpointTs)
                .toList());

    for (long timestamp :
        List.of(
            earliestTs,
            (earliestTs + checkpointTs) / 2,
            Math.min(backup.getCompactedTs(), checkpointTs),
            checkpointTs)) {
      var expected = new TreeMap<Key, Change>();
      history.stream()
          .filter(change -> change.commitTs() <= timestamp)
          .forEach(change -> expected.put(change.key(), change));
      List<Change> state = new ArrayList<>();
      reader.exportState(timestamp, KeyRanges.ALL, state::add);
      assertThat(state)
          .as("state at %d", timestamp)
          .isEqualTo(expected.values().stream().filter(change -> change.value() != null).toList());
    }
  }

  private BlockFileWriter createWriter() {
    return new BlockFileWriter(layout.incarnation(), encryption);
  }
}

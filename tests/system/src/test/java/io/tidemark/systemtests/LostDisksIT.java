package io.tidemark.systemtests;

import static io.tidemark.systemtests.fixture.TaskFaultFixture.TIMEOUT;
import static io.tidemark.systemtests.fixture.TaskFaultFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.api.Timestamps;
import io.tidemark.api.proto.CommitRequest;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.Mutation;
import io.tidemark.api.proto.PrewriteRequest;
import io.tidemark.api.proto.StreamFlushMessage;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.LogObjects;
import io.tidemark.client.CommitResult;
import io.tidemark.client.admin.RegionLocation;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.launcher.plan.ProcessSpec;
import io.tidemark.placement.metadata.ReplicaProgress;
import io.tidemark.placement.metadata.StoreMetadata;
import io.tidemark.storage.ObjectSummary;
import io.tidemark.systemtests.fixture.Cli;
import io.tidemark.systemtests.fixture.TaskFaultFixture;
import io.tidemark.testkit.storage.StorageFault;
import io.tidemark.testkit.storage.StorageRule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Losses of state that replication cannot repair. */
class LostDisksIT {
  private static final TaskName NAME = new TaskName("orders");
  private static final String LOST_VALUE = "lost-commit";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private static Path directory;

  @AutoClose private TaskFaultFixture fixture;
  private BackupLayout layout;

  @BeforeEach
  void startTask() throws IOException {
    fixture =
        new TaskFaultFixture(
            Files.createTempDirectory(directory, "cluster"),
            new ClusterOptions()
                .addConfigOverrides(TaskFaultFixture.DIRECT_UPLOADS)
                .setRegionCount(12)
                .addConfigOverrides(Map.of("store.lock_push_age", "10s")));
    layout = fixture.startTask(NAME, Duration.ofMillis(200));
    fixture.waitForAdvance(layout);
  }

  @Test
  void commandsReachStorageAfterTheRegistryHasReverted() throws IOException {
    List<ProcessSpec> servers = fixture.cluster.listProcesses(ProcessRole.METADATA);
    Path oldDisks = copyDisks(servers);
    for (int cycle = 0; cycle < 10; cycle++) {
      fixture.tasks.resumeTask(NAME, TIMEOUT);
      fixture.tasks.pauseTask(NAME, TIMEOUT);
    }

    restartWithDisks(servers, oldDisks);
    // The command is refused until the owner has recovered the forgotten pause from storage.
    await()
        .atMost(TIMEOUT)
        .ignoreException(InvalidInputException.class)
        .untilAsserted(() -> fixture.tasks.resumeTask(NAME, TIMEOUT));
    assertThat(fixture.readCheckpoint(layout).getState()).isEqualTo(CheckpointState.RUNNING);
    fixture.waitForAdvance(layout);

    fixture.tasks.removeTask(NAME, TIMEOUT);
    assertThat(fixture.readCheckpoint(layout).getState()).isEqualTo(CheckpointState.REMOVED);
  }

  /** ZooKeeper reverts too, so only backup storage has evidence of the loss. */
  @Test
  void taskFailsWhenTheWholeClusterRestartsFromOldDisks() throws IOException {
    List<ProcessSpec> servers =
        fixture.cluster.listProcesses().stream()
            .filter(
                process ->
                    process.role() == ProcessRole.METADATA || process.role() == ProcessRole.NODE)
            .toList();
    Path oldDisks = copyPausedDisks(servers);
    fixture.waitForAdvance(layout);

    long lossTs = restartWithDisks(servers, oldDisks);

    waitUntil(
        "a failure or a publish",
        () -> {
          Checkpoint checkpoint = fixture.readCheckpoint(layout);
          return checkpoint.getState() == CheckpointState.FAILED
              || checkpoint.getBaselineTs() > lossTs;
        });
    assertThat(fixture.readCheckpoint(layout).getBaselineTs()).isLessThan(lossTs);
    assertThat(fixture.readCheckpoint(layout).lifecycle().failureReason().orElseThrow())
        .contains("forked");
  }

  /**
   * The primary's group uploads a commit and then loses it. The secondary's group rolls back its
   * lock, and reports before the primary's group can reveal the fork.
   */
  @Test
  void publishesNoPartOfATransactionWhoseUploadedCommitIsLost() throws Exception {
    List<RegionLocation> regions = fixture.client.getAdmin().listRegions(KeyRanges.ALL);
    RegionLocation primary = regions.getLast();
    RegionLocation secondary =
        Iterables.find(regions.reversed(), region -> !region.leader().equals(primary.leader()));
    List<ProcessSpec> nodes = fixture.cluster.listProcesses(ProcessRole.NODE);
    Path oldDisks = copyPausedDisks(nodes);

    long commitTs = commitPrimaryOnly(primary, secondary);
    waitForSegmentsAfter(Timestamps.toInstant(commitTs).plusSeconds(1), nodes.size());
    nodes.forEach(node -> fixture.cluster.killProcess(node.name()));
    // The forked group reports only after its leader has handed it off.
    fixture.rejectWrites(primary.leader(), NAME.value());
    revertGroup(primary, nodes, oldDisks);
    fixture.cluster.startCluster();
    var _ = fixture.client.openSnapshot().get(secondary.range().startKey()); // Resolves the lock.

    waitUntil(
        "the failure", () -> fixture.readCheckpoint(layout).getState() == CheckpointState.FAILED);
    assertThat(countExportedLostValues()).as("exported keys of the transaction").isIn(0L, 2L);
  }

  /** A group loses its part of an acknowledged commit, which no progress record or upload shows. */
  @Test
  void publishesNoPartOfATransactionWhoseUnrecordedCommitIsLost() throws IOException {
    List<RegionLocation> regions = fixture.client.getAdmin().listRegions(KeyRanges.ALL);
    RegionLocation lost = regions.getLast();
    RegionLocation intact =
        Iterables.find(regions.reversed(), region -> !region.group().equals(lost.group()));
    List<Key> keys = List.of(lost.range().startKey(), intact.range().startKey());
    List<ProcessSpec> nodes = fixture.cluster.listProcesses(ProcessRole.NODE);
    fixture.tasks.pauseTask(NAME, TIMEOUT);
    await().atMost(TIMEOUT).during(Duration.ofSeconds(2)).until(this::hasNoRecentSegment);
    Path oldDisks = copyPausedDisks(nodes);
    ByteString value = ByteString.copyFromUtf8(LOST_VALUE);
    assertThat(
            fixture.client.runTransaction(
                transaction -> keys.forEach(key -> transaction.put(key, value))))
        .isInstanceOf(CommitResult.Committed.class);
    // The reads resolve any remaining lock.
    assertThat(keys).allMatch(key -> fixture.client.openSnapshot().get(key).isPresent());
    long transactionTs = fixture.client.fetchTimestamp();

    nodes.forEach(node -> fixture.cluster.killProcess(node.name()));
    revertGroup(lost, nodes, oldDisks);
    fixture.cluster.startCluster();
    long restartTs = fixture.client.fetchTimestamp();
    fixture.tasks.resumeTask(NAME, TIMEOUT);
    waitUntil(
        "a failure or a publish",
        () -> {
          Checkpoint checkpoint = fixture.readCheckpoint(layout);
          return checkpoint.getState() == CheckpointState.FAILED
              || checkpoint.getBaselineTs() > restartTs;
        });

    assertThat(countExportedLostValues()).as("exported keys of the transaction").isIn(0L, 2L);
    assertThat(fixture.readCheckpoint(layout).lifecycle().failureReason().orElseThrow())
        .contains("group " + lost.group() + " forked");
    waitUntil(
        "a footer that announces the rejoin", () -> findLastRejoinTs(lost.group()) > transactionTs);
  }

  private long findLastRejoinTs(GroupId group) {
    try (Stream<ObjectSummary> objects = fixture.storage.listObjects(layout.getLogDirectory())) {
      return objects
          .filter(object -> BackupLayout.isSegmentName(object.name()))
          .flatMap(
              object ->
                  LogObjects.openSegments(
                      fixture.storage, object.name(), object.sizeBytes(), Encryption.NONE)
                      .stream())
          .flatMap(reader -> reader.getFooter().getSegment().getReport().getStreamsList().stream())
          .filter(stream -> stream.getGroup() == group.value())
          .mapToLong(StreamFlushMessage::getRejoinTs)
          .max()
          .orElse(0);
    }
  }

  /** Storage applies the upload of a lost commit after the owner has published a later time. */
  @Test
  void timePublishedBeforeALateUploadOfALostCommitRestores() throws IOException {
    RegionLocation lost = fixture.client.getAdmin().listRegions(KeyRanges.ALL).getLast();
    List<ProcessSpec> nodes = fixture.cluster.listProcesses(ProcessRole.NODE);
    fixture.tasks.pauseTask(NAME, TIMEOUT);
    await().atMost(TIMEOUT).during(Duration.ofSeconds(2)).until(this::hasNoRecentSegment);
    Path oldDisks = copyPausedDisks(nodes);
    ByteString value = ByteString.copyFromUtf8(LOST_VALUE);
    assertThat(
            fixture.client.runTransaction(
                transaction -> transaction.put(lost.range().startKey(), value)))
        .isInstanceOf(CommitResult.Committed.class);

    var release = new CountDownLatch(1);
    Set<String> heldNodes = ConcurrentHashMap.newKeySet();
    var rule =
        StorageRule.of(
            request -> {
              boolean isHeld =
                  request.isPut() && BackupLayout.isSegmentName(request.getObjectName());
              if (isHeld) {
                heldNodes.add(request.source());
              }
              return isHeld;
            },
            new StorageFault.Hold(release));
    fixture.faults.storage().addRule(rule);
    fixture.tasks.resumeTask(NAME, TIMEOUT);
    waitUntil(
        "an upload of the group's leader",
        () ->
            heldNodes.contains(
                fixture.client.getAdmin().findRegion(lost.range().startKey()).leader()));
    nodes.forEach(node -> fixture.cluster.killProcess(node.name()));
    fixture.faults.storage().removeRule(rule);
    revertGroup(lost, nodes, oldDisks);
    fixture.cluster.startCluster();
    long restartTs = fixture.client.fetchTimestamp();
    waitUntil("a publish", () -> fixture.readCheckpoint(layout).getBaselineTs() > restartTs);

    release.countDown();
    waitUntil(
        "the failure", () -> fixture.readCheckpoint(layout).getState() == CheckpointState.FAILED);
    assertThat(countExportedLostValues()).isZero();
  }

  @Test
  void groupsDoNotRestartWithoutAnyDisk() throws IOException {
    List<String> nodes =
        Lists.transform(fixture.cluster.listProcesses(ProcessRole.NODE), ProcessSpec::name);
    for (String node : nodes) {
      waitUntil(
          "the progress of " + node,
          () ->
              StoreMetadata.of(fixture.metadata).readReplicaProgress(node).durableIndexes().size()
                  == nodes.size());
    }
    nodes.forEach(fixture.cluster::killProcess);
    long lossTs = Timestamps.fromInstant(Instant.now());
    for (String node : nodes) {
      PathUtils.cleanDirectory(fixture.cluster.getDataDirectory(node));
      fixture.cluster.startProcess(node);
    }

    await()
        .atMost(TIMEOUT)
        .during(Duration.ofSeconds(3))
        .until(
            () ->
                nodes.stream()
                    .allMatch(
                        node ->
                            fixture
                                .cluster
                                .readMetrics(node)
                                .contains("tidemark_raft_rejoining_replicas 3.0")));
    assertThat(fixture.readCheckpoint(layout).getBaselineTs()).isLessThan(lossTs);
  }

  /** Locks the first key of both regions, commits the primary, and returns the commit_ts. */
  private long commitPrimaryOnly(RegionLocation primary, RegionLocation secondary)
      throws Exception {
    ByteString primaryKey = primary.range().startKey().toByteString();
    long startTs = fixture.client.fetchTimestamp();
    for (RegionLocation region : List.of(primary, secondary)) {
      var prewrite =
          PrewriteRequest.newBuilder()
              .setStartTs(startTs)
              .setPrimaryKey(primaryKey)
              .setExpiryTs(Timestamps.plus(startTs, Duration.ofSeconds(1)))
              .addMutations(
                  Mutation.newBuilder()
                      .setKey(region.range().startKey().toByteString())
                      .setValue(ByteString.copyFromUtf8(LOST_VALUE)));
      fixture.executeOperation(
          region, KvOperation.newBuilder().setNamesPosition(true).setPrewrite(prewrite));
    }
    long commitTs = fixture.client.fetchTimestamp();
    var commit =
        CommitRequest.newBuilder()
            .setStartTs(startTs)
            .setPrimaryKey(primaryKey)
            .setCommitTs(commitTs);
    fixture.executeOperation(primary, KvOperation.newBuilder().setCommit(commit));
    return commitTs;
  }

  private void waitForSegmentsAfter(Instant time, int nodeCount) {
    waitUntil(
        "segments of %d nodes after %s".formatted(nodeCount, time),
        () -> {
          try (Stream<ObjectSummary> segments =
              fixture.storage.listObjects(layout.getLogDirectory(), layout.getLogPosition(time))) {
            return segments
                    .map(segment -> BackupLayout.findSegmentRun(segment.name()))
                    .distinct()
                    .count()
                >= nodeCount;
          }
        });
  }

  private boolean hasNoRecentSegment() {
    Instant time = Instant.now().minusSeconds(1);
    try (Stream<ObjectSummary> segments =
        fixture.storage.listObjects(layout.getLogDirectory(), layout.getLogPosition(time))) {
      return segments.findAny().isEmpty();
    }
  }

  /** Reverts the group of {@code region}, and erases the records that would reveal it. */
  private void revertGroup(RegionLocation region, List<ProcessSpec> nodes, Path oldDisks)
      throws IOException {
    for (ProcessSpec node : nodes) {
      String group = "raft/group-" + region.group();
      replaceDirectory(
          fixture.cluster.getDataDirectory(node.name()).resolve(group),
          oldDisks.resolve(node.name(), group));
      StoreMetadata.of(fixture.metadata)
          .writeReplicaProgress(node.name(), new ReplicaProgress(Map.of()));
    }
  }

  private long countExportedLostValues() {
    return Cli.forCluster(fixture.cluster)
        .run(
            "export",
            "--storage=" + fixture.cluster.getStorageUrl(),
            "--task=" + NAME,
            "--to=latest")
        .assertSuccess()
        .stdout()
        .lines()
        .filter(line -> line.contains(LOST_VALUE))
        .count();
  }

  private Path copyPausedDisks(List<ProcessSpec> servers) throws IOException {
    servers.forEach(server -> fixture.cluster.pauseProcess(server.name()));
    Path copies = copyDisks(servers);
    servers.forEach(server -> fixture.cluster.resumeProcess(server.name()));
    return copies;
  }

  private static void replaceDirectory(Path target, Path replacement) throws IOException {
    PathUtils.deleteDirectory(target);
    Files.move(replacement, target);
  }

  private Path copyDisks(List<ProcessSpec> servers) throws IOException {
    Path copies = Files.createTempDirectory(directory, "old-disks");
    for (ProcessSpec server : servers) {
      PathUtils.copyDirectory(
          fixture.cluster.getDataDirectory(server.name()), copies.resolve(server.name()));
    }
    return copies;
  }

  /** Returns a time at which the cluster was down. */
  @CanIgnoreReturnValue
  private long restartWithDisks(List<ProcessSpec> servers, Path copies) throws IOException {
    fixture.cluster.killCluster();
    long downTs = Timestamps.fromInstant(Instant.now());
    for (ProcessSpec server : servers) {
      replaceDirectory(
          fixture.cluster.getDataDirectory(server.name()), copies.resolve(server.name()));
    }
    fixture.cluster.startCluster();
    return downTs;
  }
}

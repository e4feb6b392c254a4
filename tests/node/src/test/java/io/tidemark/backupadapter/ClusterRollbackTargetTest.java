package io.tidemark.backupadapter;

import static io.tidemark.node.InProcessCluster.GROUPS;
import static io.tidemark.node.InProcessCluster.createValues;
import static io.tidemark.node.InProcessCluster.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.TaskName;
import io.tidemark.api.feed.Dependency;
import io.tidemark.api.proto.RollbackPlan;
import io.tidemark.api.proto.RollbackProgress;
import io.tidemark.api.proto.RollbackStep;
import io.tidemark.api.restore.RollbackTarget;
import io.tidemark.api.restore.RollbackTarget.CommitPlan;
import io.tidemark.client.CommitResult;
import io.tidemark.client.KeyValue;
import io.tidemark.client.admin.RollbackAdmin;
import io.tidemark.engine.proto.Command;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.metadata.zookeeper.EphemeralNames;
import io.tidemark.node.InProcessCluster;
import io.tidemark.node.batch.ProposalPriority;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.registry.task.TaskRegistry;
import io.tidemark.registry.task.WriteLosses;
import io.tidemark.restore.operation.OperationRequest;
import io.tidemark.restore.operation.OperationRunner;
import io.tidemark.restore.read.RecoveryTarget;
import io.tidemark.restore.rollback.PendingRollback;
import io.tidemark.restore.rollback.PendingRollback.Phase;
import io.tidemark.restore.rollback.RollbackDriver;
import io.tidemark.restore.rollback.RollbackReleaser;
import io.tidemark.restore.rollback.RollbackScope;
import io.tidemark.restore.rollback.RollbackSummary;
import io.tidemark.restore.sort.SortResources;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test's tenant has a range in every group. Its rollback has the tenant's name as its ID. */
class ClusterRollbackTargetTest {
  record Rollbacks(List<PendingRollback> rollbacks) {}

  private static final int STAGED_WRITE_COUNT = 9000;
  private static final ByteString VALUE = ByteString.copyFromUtf8("staged");
  private static final CommitPlan PLAN = new CommitPlan(GROUPS, Duration.ofMillis(100));

  @RegisterExtension
  static final InProcessCluster cluster =
      new InProcessCluster(Map.of("store.load_balancing", "false"));

  @AutoClose
  private final RollbackTarget target =
      new ClusterRollbackTarget(cluster.getConfig(), cluster.getMetadata());

  @Test
  void leadersCommitWithoutTheCommandOnceOneGroupIsPrepared() throws IOException {
    String tenant = "prepared";
    Map<Key, ByteString> expected = stageValues(tenant);
    var plan = RollbackPlan.newBuilder().setLeadMillis(100);
    GROUPS.forEach(group -> plan.addGroups(group.value()));
    GroupId preparedGroup = GROUPS.getLast();
    String leader = cluster.awaitLeader(preparedGroup);

    var _ =
        cluster
            .getClient()
            .getRollbackAdmin(tenant)
            .runStep(preparedGroup, RollbackStep.newBuilder().setPrepare(plan));
    cluster.stopNode(leader);

    waitUpToTimeout()
        .until(
            () -> {
              Map<Key, ByteString> actual = scanTenant(tenant);
              assertThat(actual.size()).isIn(0, expected.size());
              return actual.equals(expected);
            });
    cluster.startNode(leader);
    assertThat(writeTenant(tenant, 1)).isInstanceOf(CommitResult.Aborted.class);
    assertThat(abortRollbacks(tenant)).isZero();
    assertThat(scanTenant(tenant)).isEqualTo(expected);
    assertThat(writeTenant(tenant, 1)).isInstanceOf(CommitResult.Committed.class);
  }

  /** A loss of any of those entries then conflicts with the report of every other group. */
  @Test
  void everyGroupDependsOnTheStagingAndThePrepares() {
    String tenant = "dependent";
    RollbackTarget.Staging staging = target.fenceRanges(tenant, createRanges(tenant));
    listPrefixes(tenant).forEach(prefix -> createValues(prefix, 1, 10).forEach(staging::addWrite));
    CommitPlan plan = staging.finishStaging();
    assertThat(plan.dependencies()).map(staged -> staged.epoch().group()).isEqualTo(GROUPS);

    target.prepareRollback(tenant, plan);
    plan.dependencies()
        .forEach(
            staged ->
                assertThat(findDependencyIndex(GROUPS.getFirst(), staged.epoch().group(), 0))
                    .isEqualTo(staged.index()));
    long commitTs = target.commitRollback(tenant, plan);
    target.finishRollback(tenant, plan);

    for (GroupId group : GROUPS) {
      for (Dependency staged : plan.dependencies()) {
        assertThat(findDependencyIndex(group, staged.epoch().group(), commitTs))
            .as("the entry of group %s on which group %s depends", staged.epoch().group(), group)
            .isGreaterThan(staged.index());
      }
    }
  }

  /** A group that has lost its commit step would otherwise get a second commit timestamp. */
  @Test
  void everyGroupDependsOnTheCommitStepOfEveryGroup() {
    String tenant = "confirmed";
    CommitPlan plan = stageKeys(tenant, listPrefixes(tenant));
    RollbackAdmin admin = cluster.getClient().getRollbackAdmin(tenant);
    List<RollbackProgress> afterPrepares = new ArrayList<>();
    // The timestamp is fetched after every prepare and before any commit step.
    LongSupplier timestamps =
        () -> {
          afterPrepares.addAll(admin.runStep(GROUPS, RollbackStep.newBuilder()));
          return target.fetchTimestamp();
        };

    long commitTs =
        new RollbackAdmin(tenant, admin.caller(), timestamps, admin.timeout())
            .commitRollback(
                RollbackPlan.newBuilder()
                    .addAllGroups(GROUPS.stream().map(GroupId::value).toList())
                    .build());

    assertThat(afterPrepares).hasSameSizeAs(GROUPS);
    for (GroupId group : GROUPS) {
      for (RollbackProgress progress : afterPrepares) {
        var referencedGroup = new GroupId(progress.getPosition().getGroup());
        assertThat(findDependencyIndex(group, referencedGroup, commitTs))
            .as("the entry of group %s on which group %s depends", referencedGroup, group)
            .isGreaterThan(progress.getPosition().getIndex());
      }
    }
    assertThat(target.commitRollback(tenant, plan)).isEqualTo(commitTs);
    target.finishRollback(tenant, plan);
  }

  private static long findDependencyIndex(GroupId group, GroupId referencedGroup, long minLastTs) {
    return cluster.awaitLeaderReplica(group).getStore().readWatermark().dependencies().stream()
        .filter(dependency -> dependency.epoch().group().equals(referencedGroup))
        .filter(dependency -> dependency.lastTs() >= minLastTs)
        .mapToLong(Dependency::index)
        .max()
        .orElse(0);
  }

  @Test
  void abortLiftsAFenceThatTheMetadataHasLost() {
    String tenant = "staged";
    var _ = stageValues(tenant);
    assertThat(abortRollbacks("other")).isZero();
    assertThat(writeTenant(tenant, 1)).isInstanceOf(CommitResult.Aborted.class);

    assertThat(abortRollbacks(tenant)).isEqualTo(1);

    assertThat(scanTenant(tenant)).isEmpty();
    assertThat(writeTenant(tenant, 1)).isInstanceOf(CommitResult.Committed.class);
  }

  @Test
  void abortFinishesARollbackWhoseCommitDecisionIsLost() {
    String tenant = "lost-decision";
    Map<Key, ByteString> expected = stageValues(tenant);
    var _ = target.commitRollback(tenant, PLAN);
    storeMetadata(tenant, Phase.STAGING);

    assertAbortFinishes(tenant, expected);
  }

  @Test
  void abortDropsNoWritesOfAPartlyPreparedRollback() {
    String tenant = "partly-prepared";
    Map<Key, ByteString> expected = stageValues(tenant);
    storeMetadata(tenant, Phase.STAGING);
    var plan = RollbackPlan.newBuilder().setLeadMillis(100);
    GROUPS.forEach(group -> plan.addGroups(group.value()));

    var _ =
        cluster
            .getClient()
            .getRollbackAdmin(tenant)
            .runStep(GROUPS.getFirst(), RollbackStep.newBuilder().setPrepare(plan));

    assertAbortFinishes(tenant, expected);
  }

  @ParameterizedTest
  @CsvSource({"STAGING, 1", "STAGING, 3", "COMMITTING, 1", "COMMITTING, 3"})
  void abortEndsARollbackThatGroupsHaveFinished(Phase phase, int finishedGroupCount) {
    String tenant = "finished-" + phase + finishedGroupCount;
    Map<Key, ByteString> expected = stageValues(tenant);
    var _ = target.commitRollback(tenant, PLAN);
    target.finishRollback(
        tenant, new CommitPlan(GROUPS.subList(0, finishedGroupCount), Duration.ZERO));
    storeMetadata(tenant, phase);

    assertAbortFinishes(tenant, expected);
  }

  @Test
  void commitPreparesNoGroupOnceAnAbortHasBegun() {
    String tenant = "lost-abort";
    var _ = stageValues(tenant);
    var _ =
        cluster
            .getClient()
            .getRollbackAdmin(tenant)
            .runStep(GROUPS.getFirst(), RollbackStep.newBuilder().setAbort(true));
    storeMetadata(tenant, Phase.COMMITTING);

    assertThatThrownBy(() -> target.commitRollback(tenant, PLAN))
        .hasMessageContaining("is not in progress");

    assertThat(abortRollbacks(tenant)).isEqualTo(1);
    assertThat(scanTenant(tenant)).isEmpty();
    assertThat(writeTenant(tenant, 1)).isInstanceOf(CommitResult.Committed.class);
  }

  @Test
  void abortDropsARollbackWhoseCommitHasReachedNoGroup() {
    String tenant = "unprepared";
    var _ = stageValues(tenant);
    storeMetadata(tenant, Phase.COMMITTING);

    assertThat(abortRollbacks(tenant)).isEqualTo(1);

    assertThat(scanTenant(tenant)).isEmpty();
    assertThat(writeTenant(tenant, 1)).isInstanceOf(CommitResult.Committed.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void abortLiftsALateFenceOutsideThePlanAndDropsItsWrites(int finishedGroupCount) {
    String tenant = "late-" + finishedGroupCount;
    CommitPlan plan = stageKeys(tenant, listPrefixes(tenant).subList(0, 2));
    var _ = target.commitRollback(tenant, plan);
    target.finishRollback(
        tenant, new CommitPlan(plan.groups().subList(0, finishedGroupCount), Duration.ZERO));
    Map<Key, ByteString> expected = scanTenant(tenant);
    assertThat(stageKeys(tenant, listPrefixes(tenant).subList(2, 3)).groups())
        .containsExactly(GROUPS.getLast());

    assertAbortFinishes(tenant, expected);
  }

  @Test
  void rollbackThatWaitsForAnotherGroupDelaysNoOther() {
    List<String> blockedKeys = listPrefixes("blocked");
    var _ = stageKeys("blocked", blockedKeys.subList(0, 1));
    // The other groups refuse to prepare it until they have its fence.
    target.prepareRollback("blocked", PLAN);
    try {
      CommitPlan plan = stageKeys("healthy", listPrefixes("healthy").subList(0, 1));

      var _ = target.commitRollback("healthy", plan);

      target.finishRollback("healthy", plan);
      assertThat(scanTenant("healthy")).hasSize(1);
    } finally {
      // The first group's leader prepares a group at any time after its fence, so nothing is
      // staged.
      var _ = target.fenceRanges("blocked", createRanges("blocked"));
      var _ = target.commitRollback("blocked", PLAN);
      target.finishRollback("blocked", PLAN);
    }
  }

  @Test
  void fenceEndsEachOpenTransactionAsAWhole() {
    String tenant = "busy";
    var committedValue = new AtomicInteger();
    CompletableFuture<?> writer =
        CompletableFuture.runAsync(
            () -> {
              while (writeTenant(tenant, committedValue.get() + 1)
                  instanceof CommitResult.Committed) {
                committedValue.incrementAndGet();
              }
            });
    waitUpToTimeout().until(() -> committedValue.get() > 10);

    // The transactions' primary key is outside this range.
    var _ =
        target
            .fenceRanges(tenant, KeyRanges.of(createRanges(tenant).ranges().getLast()))
            .finishStaging();
    Map<Key, ByteString> fencedState = scanTenant(tenant);

    writer.join();
    assertThat(fencedState.values())
        .hasSize(GROUPS.size())
        .containsOnly(ByteString.copyFromUtf8(committedValue.toString()));
    assertThat(target.tryAbortRollback(tenant)).isTrue();
  }

  @Test
  void nodeAbortsAnUnpreparedRollbackOnlyOnceNoProcessRunsIt() {
    String tenant = "abandoned";
    var _ = stageValues(tenant);
    storeMetadata(tenant, Phase.COMMITTING);
    EphemeralNames runningIds = OperationRunner.openRunningIds(cluster.getMetadata());
    try (var _ = runningIds.addName(tenant)) {
      waitUpToTimeout().until(() -> runningIds.readNames().contains(tenant));
      runReleaser(tenant, 2 * RollbackReleaser.GRACE_POLL_COUNT);
    }
    runReleaser(tenant, RollbackReleaser.GRACE_POLL_COUNT - 1);
    assertThat(writeTenant(tenant, 1)).isInstanceOf(CommitResult.Aborted.class);

    runReleaser(tenant, RollbackReleaser.GRACE_POLL_COUNT);

    assertThat(scanTenant(tenant)).isEmpty();
    assertThat(writeTenant(tenant, 1)).isInstanceOf(CommitResult.Committed.class);
    assertThat(abortRollbacks(tenant)).isEqualTo(1);
  }

  @Test
  void resumptionReportsARollbackThatANodeHasFinished() {
    String tenant = "released";
    Map<Key, ByteString> expected = stageValues(tenant);
    storeMetadata(tenant, Phase.COMMITTING);
    long commitTs = target.commitRollback(tenant, PLAN);

    runReleaser(tenant, RollbackReleaser.GRACE_POLL_COUNT);

    assertThat(target.listRollbacks(GROUPS)).allMatch(group -> group.unfinished().isEmpty());
    assertThat(resumeRollback(tenant).commitTs()).isEqualTo(commitTs);
    assertThat(scanTenant(tenant)).isEqualTo(expected);
  }

  /** The last group is in the state that it has after it has lost its prepare with two disks. */
  @Test
  void resumptionFailsTheTasksAndEndsEachGroupAfterALostPrepare() {
    String tenant = "lost-prepare";
    TaskRecord task = cluster.registerTask();
    var _ = WriteLosses.of(cluster.getMetadata()).recordRestart(tenant);
    // The first group has no write, so its leader does not prepare the others.
    RollbackTarget.Staging staging = target.fenceRanges(tenant, createRanges(tenant));
    listPrefixes(tenant).subList(1, 3).forEach(key -> staging.addWrite(Key.ofUtf8(key), VALUE));
    var _ = staging.finishStaging();
    storeMetadata(tenant, Phase.COMMITTING);
    target.prepareRollback(tenant, PLAN);
    var commit = RollbackStep.newBuilder().setCommit(target.fetchTimestamp());
    var _ = cluster.getClient().getRollbackAdmin(tenant).runStep(GROUPS.getFirst(), commit);
    var close = Command.newBuilder().setCloseTimestamp(target.fetchTimestamp());
    var _ =
        cluster
            .awaitLeaderReplica(GROUPS.getLast())
            .executeCommand(close, ProposalPriority.IMMEDIATE);
    assertThatThrownBy(() -> target.commitRollback(tenant, PLAN))
        .hasMessageContaining("is not prepared for commit_ts");

    assertOnlyAResumptionEnds(tenant);

    assertThat(TaskRegistry.of(cluster.getMetadata()).readState().listLiveIncarnations())
        .doesNotContain(task.getIncarnation());
  }

  @Test
  void resumptionFailsIfAPreparedRollbackLacksStagedWrites() {
    String tenant = "lost-writes";
    var _ = stageKeys(tenant, listPrefixes(tenant));
    storeMetadata(tenant, Phase.COMMITTING);
    target.prepareRollback(tenant, PLAN);

    assertOnlyAResumptionEnds(tenant);
  }

  @Test
  void resumptionEndsAPreparedRollbackAfterAGroupHasLostItsFence() {
    String tenant = "lost-fence";
    var _ = stageKeys(tenant, listPrefixes(tenant).subList(0, 2));
    storeMetadata(tenant, Phase.COMMITTING);
    target.prepareRollback(tenant, PLAN);

    assertOnlyAResumptionEnds(tenant);
  }

  @Test
  void resumptionAbortsAnUnpreparedRollbackThatLacksStagedWrites() {
    String tenant = "lost-early";
    var _ = stageKeys(tenant, listPrefixes(tenant));
    storeMetadata(tenant, Phase.COMMITTING);
    // With a prefix, the commit needs no task.
    openRollbacks()
        .updateValue(stored -> new Rollbacks(List.of(addPrefix(stored.rollbacks().getFirst()))));

    assertThatThrownBy(() -> resumeRollback(tenant))
        .hasMessageContainingAll("was aborted", "3 of its " + STAGED_WRITE_COUNT);

    assertThat(scanTenant(tenant)).isEmpty();
    assertThat(writeTenant(tenant, 1)).isInstanceOf(CommitResult.Committed.class);
  }

  private static PendingRollback addPrefix(PendingRollback rollback) {
    return new PendingRollback(
        rollback.id(),
        new RollbackScope(rollback.scope().task(), rollback.scope().ranges(), "00"),
        rollback.source(),
        rollback.restoredTs(),
        rollback.ranges(),
        rollback.phase(),
        rollback.staged(),
        rollback.commitTs(),
        rollback.origin());
  }

  private static void assertOnlyAResumptionEnds(String tenant) {
    runReleaser(tenant, RollbackReleaser.GRACE_POLL_COUNT);
    assertThat(writeTenant(tenant, 1)).isInstanceOf(CommitResult.Aborted.class);

    assertThatThrownBy(() -> resumeRollback(tenant))
        .hasMessageContaining("may have only a part of its writes");

    assertThat(writeTenant(tenant, 1)).isInstanceOf(CommitResult.Committed.class);
    assertThat(scanTenant(tenant)).hasSize(GROUPS.size());
    assertThat(openRollbacks().readValue().rollbacks()).isEmpty();
  }

  private static void runReleaser(String tenant, int pollCount) {
    var releaser =
        new RollbackReleaser(
            cluster.getMetadata(),
            () -> Set.of(tenant),
            () -> new ClusterRollbackTarget(cluster.getConfig(), cluster.getMetadata()),
            Runnable::run);
    for (int index = 0; index < pollCount; index++) {
      releaser.run();
    }
  }

  /** Repeats the request of the stored rollback, which must need no backup. */
  private static PendingRollback resumeRollback(String tenant) {
    PendingRollback stored = openRollbacks().readValue().rollbacks().getFirst();
    var time = new RecoveryTarget.At(stored.restoredTs());
    OperationRequest request =
        OperationRequest.of(
                stored.scope().task(),
                createRanges(tenant),
                Optional.of(stored.source()),
                time,
                "file:///absent")
            .withAddedPrefix(stored.scope().addedPrefixHex());
    try (RollbackDriver driver = openDriver()) {
      return driver.runRollback(request, time, (_, _) -> fail("the backup was read"));
    }
  }

  private static RollbackDriver openDriver() {
    return new RollbackDriver(
        cluster.getConfig(), SortResources.forProcess(), (_, _) -> {}, (_, _) -> {});
  }

  private static Map<Key, ByteString> createTenantValues(String tenant) {
    Map<Key, ByteString> values = new TreeMap<>();
    listPrefixes(tenant)
        .forEach(
            prefix -> values.putAll(createValues(prefix, STAGED_WRITE_COUNT / GROUPS.size(), 100)));
    return values;
  }

  private Map<Key, ByteString> stageValues(String tenant) {
    var _ = WriteLosses.of(cluster.getMetadata()).recordRestart(tenant);
    Map<Key, ByteString> values = createTenantValues(tenant);
    RollbackTarget.Staging staging = target.fenceRanges(tenant, createRanges(tenant));
    values.forEach(staging::addWrite);
    assertThat(staging.finishStaging().groups()).isEqualTo(GROUPS);
    return values;
  }

  /** Fences each of {@code prefixes}, and stages it as a key. */
  private CommitPlan stageKeys(String tenant, List<String> prefixes) {
    var _ = WriteLosses.of(cluster.getMetadata()).recordRestart(tenant);
    List<Key> keys = prefixes.stream().map(Key::ofUtf8).toList();
    RollbackTarget.Staging staging =
        target.fenceRanges(tenant, new KeyRanges(keys.stream().map(KeyRange::ofPrefix).toList()));
    keys.forEach(key -> staging.addWrite(key, VALUE));
    return staging.finishStaging();
  }

  private static void assertAbortFinishes(String tenant, Map<Key, ByteString> expected) {
    assertThat(abortRollbacks(tenant)).isZero();
    assertThat(scanTenant(tenant)).isEqualTo(expected);
    assertThat(writeTenant(tenant, 1)).isInstanceOf(CommitResult.Committed.class);
    assertThat(openRollbacks().readValue().rollbacks()).isEmpty();
  }

  /** Writes the version of the metadata in which the rollback had {@code phase}. */
  private static void storeMetadata(String tenant, Phase phase) {
    StateChecksum checksum =
        createTenantValues(tenant).entrySet().stream()
            .map(pair -> StateChecksum.of(pair.getKey().getBytes(), pair.getValue().toByteArray()))
            .reduce(StateChecksum.EMPTY, StateChecksum::plus);
    var staged =
        new PendingRollback.Staged(
            new RollbackSummary(STAGED_WRITE_COUNT, 0, 0, checksum), 1, PLAN);
    var rollback =
        new PendingRollback(
            tenant,
            createScope(tenant),
            IncarnationId.generate(),
            /* restoredTs= */ 1,
            createRanges(tenant),
            phase,
            phase == Phase.STAGING ? null : staged,
            /* commitTs= */ 0,
            /* origin= */ null);
    openRollbacks().updateValue(_ -> new Rollbacks(List.of(rollback)));
  }

  private static Document<Rollbacks> openRollbacks() {
    return cluster
        .getMetadata()
        .openDocument("rollbacks", Rollbacks.class, new Rollbacks(List.of()));
  }

  private static RollbackScope createScope(String tenant) {
    return RollbackScope.of(new TaskName("main"), createRanges(tenant), Key.MINIMUM);
  }

  private static int abortRollbacks(String tenant) {
    try (RollbackDriver driver = openDriver()) {
      return driver.abortRollbacks(createScope(tenant));
    }
  }

  private static CommitResult writeTenant(String tenant, int value) {
    ByteString bytes = ByteString.copyFromUtf8(Integer.toString(value));
    return cluster
        .getClient()
        .runTransaction(
            transaction ->
                listPrefixes(tenant).forEach(key -> transaction.put(Key.ofUtf8(key), bytes)));
  }

  private static Map<Key, ByteString> scanTenant(String tenant) {
    return cluster
        .getClient()
        .openSnapshot()
        .scan(createRanges(tenant))
        .collect(Collectors.toMap(KeyValue::key, KeyValue::value));
  }

  private static KeyRanges createRanges(String tenant) {
    return new KeyRanges(
        listPrefixes(tenant).stream().map(Key::ofUtf8).map(KeyRange::ofPrefix).toList());
  }

  private static List<String> listPrefixes(String tenant) {
    return Stream.of("a/", "i/", "q/").map(region -> region + tenant + "/").toList();
  }
}

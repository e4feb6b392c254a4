package io.tidemark.backupadapter;

import static io.tidemark.node.InProcessCluster.GROUPS;
import static io.tidemark.node.InProcessCluster.createValues;
import static io.tidemark.node.InProcessCluster.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.node.InProcessCluster;
import io.tidemark.restore.rollback.PendingRollback;
import io.tidemark.restore.rollback.PendingRollback.Phase;
import io.tidemark.restore.rollback.RollbackDriver;
import io.tidemark.restore.rollback.RollbackScope;
import io.tidemark.restore.rollback.RollbackSummary;
import io.tidemark.restore.sort.SortResources;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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

  private Map<Key, ByteString> stageValues(String tenant) {
    Map<Key, ByteString> values = new TreeMap<>();
    listPrefixes(tenant).forEach(prefix -> values.putAll(createValues(prefix, 3000, 100)));
    RollbackTarget.Staging staging = target.fenceRanges(tenant, createRanges(tenant));
    values.forEach(staging::addWrite);
    assertThat(staging.finishStaging().groups()).isEqualTo(GROUPS);
    return values;
  }

  /** Fences each of {@code prefixes}, and stages it as a key. */
  private CommitPlan stageKeys(String tenant, List<String> prefixes) {
    List<Key> keys = prefixes.stream().map(Key::ofUtf8).toList();
    RollbackTarget.Staging staging =
        target.fenceRanges(tenant, new KeyRanges(keys.stream().map(KeyRange::ofPrefix).toList()));
    keys.forEach(key -> staging.addWrite(key, ByteString.copyFromUtf8("staged")));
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
    var staged =
        new PendingRollback.Staged(new RollbackSummary(0, 0, 0, StateChecksum.EMPTY), 1, PLAN);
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
    try (var driver =
        new RollbackDriver(
            cluster.getConfig(), SortResources.forProcess(), (_, _) -> {}, (_, _) -> {})) {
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

package io.tidemark.storeadapter;

import static io.tidemark.node.InProcessCluster.GROUPS;
import static io.tidemark.node.InProcessCluster.createValues;
import static io.tidemark.node.InProcessCluster.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.api.proto.RollbackPlan;
import io.tidemark.api.proto.RollbackStep;
import io.tidemark.api.restore.RollbackTarget;
import io.tidemark.client.CommitResult;
import io.tidemark.client.KeyValue;
import io.tidemark.node.InProcessCluster;
import io.tidemark.restore.rollback.RollbackDriver;
import io.tidemark.restore.rollback.RollbackScope;
import io.tidemark.restore.sort.SortResources;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Each test's tenant has a range in every group. No rollback here is in the metadata. */
class ClusterRollbackTargetTest {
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
    target.abortRollback(tenant);
  }

  private Map<Key, ByteString> stageValues(String tenant) {
    Map<Key, ByteString> values = new TreeMap<>();
    listPrefixes(tenant).forEach(prefix -> values.putAll(createValues(prefix, 3000, 100)));
    RollbackTarget.Staging staging = target.fenceRanges(tenant, createRanges(tenant));
    values.forEach(staging::addWrite);
    assertThat(staging.finishStaging().groups()).isEqualTo(GROUPS);
    return values;
  }

  private static int abortRollbacks(String tenant) {
    try (var driver =
        new RollbackDriver(cluster.getConfig(), SortResources.forProcess(), (_, _) -> {})) {
      return driver.abortRollbacks(
          RollbackScope.of(new TaskName("main"), createRanges(tenant), Key.MINIMUM));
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

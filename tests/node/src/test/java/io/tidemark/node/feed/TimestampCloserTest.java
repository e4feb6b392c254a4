package io.tidemark.node.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.feed.OpenLock;
import io.tidemark.api.feed.Watermark;
import io.tidemark.api.feed.WatermarkWithLocks;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.PrewriteRequest;
import io.tidemark.client.CommitResult;
import io.tidemark.client.Transaction;
import io.tidemark.client.TransactionId;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.watermark.Floors;
import io.tidemark.node.InProcessCluster;
import io.tidemark.node.batch.ProposalPriority;
import io.tidemark.node.group.HostedGroup;
import io.tidemark.registry.task.TaskRecord;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class TimestampCloserTest {
  private static final GroupId GROUP = InProcessCluster.GROUPS.getFirst();

  // As with the defaults, a floor is old again at the next flush.
  @RegisterExtension
  static final InProcessCluster cluster =
      new InProcessCluster(Map.of("client.lock_ttl", "10m", "store.lock_push_age", "1ms"));

  @BeforeAll
  static void openStream() {
    TaskRecord task = cluster.registerTask();
    cluster
        .getAdapter(cluster.awaitLeader(GROUP))
        .getFeed()
        .openStream(GROUP, task.getIncarnation(), task.registryVersion(), task.holdTs());
  }

  @Test
  void watermarkPassesEveryOpenTransactionAndAllCommit() {
    List<Transaction> transactions =
        IntStream.range(0, 1024)
            .boxed()
            .gather(Gatherers.mapConcurrent(64, TimestampCloserTest::prepareTransaction))
            .toList();
    long preparedTs = cluster.getClient().fetchTimestamp();

    awaitWatermarks(preparedTs);

    assertThat(transactions.stream().gather(Gatherers.mapConcurrent(64, Transaction::commit)))
        .allMatch(
            result ->
                result instanceof CommitResult.Committed(long commitTs) && commitTs > preparedTs);
  }

  @Test
  void absentPrimaryInAnIdleGroupDoesNotHoldTheWatermark() {
    long startTs = cluster.getClient().fetchTimestamp();
    // The hint names a group that does not exist.
    prewriteKey(
        GROUP,
        "a-orphan",
        PrewriteRequest.newBuilder()
            .setStartTs(startTs)
            .setPrimaryKey(toBytes("z-absent"))
            .setPrimaryGroup(99)
            .setAllowsLaterCommit(true));

    awaitWatermarks(cluster.getClient().fetchTimestamp());

    assertThat(cluster.awaitLeaderReplica(GROUP).getStore().listBlockingLocks(Long.MAX_VALUE))
        .anyMatch(lock -> lock.getStartTs() == startTs);
  }

  @Test
  void watermarkPassesAStoredLockWithoutAFloor() {
    Transaction transaction = prepareTransaction(-4);
    long preparedTs = cluster.getClient().fetchTimestamp();
    HostedGroup group = cluster.awaitLeaderReplica(GROUP);
    InProcessCluster.waitUpToTimeout()
        .until(() -> group.getStore().readWatermark().closedTs() > preparedTs);

    WatermarkWithLocks closed =
        group.getStore().readWatermarkPastLocks(Floors.NONE, KeyRanges.ALL, Duration.ZERO);

    assertThat(closed.locks()).extracting(OpenLock::key).contains(Key.ofUtf8("a-secondary-4"));
    assertThat(group.getStore().listUnstoredTransactions(KeyRanges.ALL, preparedTs))
        .noneMatch(unstored -> unstored.startTs() == transaction.getStartTs());
    // This task would not hold the decision.
    assertThat(
            group
                .getStore()
                .listUnstoredTransactions(KeyRanges.of(KeyRange.ofUtf8("a", "b")), preparedTs))
        .anyMatch(unstored -> unstored.startTs() == transaction.getStartTs());
    assertThat(transaction.commit()).isInstanceOf(CommitResult.Committed.class);
  }

  @Test
  void transactionOfAnEarlierClientIsPushed() {
    long startTs = cluster.getClient().fetchTimestamp();
    var request =
        PrewriteRequest.newBuilder()
            .setStartTs(startTs)
            .setPrimaryKey(toBytes("a-exact"))
            .setPrimaryGroup(GROUP.value());
    prewriteKey(GROUP, "a-exact", request);

    awaitWatermarks(cluster.getClient().fetchTimestamp());
  }

  @Test
  void outcomeLookupIsFinal() {
    Transaction committed = prepareTransaction(-2);
    CommitResult result = committed.commit();
    Transaction undecided = prepareTransaction(-3);

    assertThat(
            cluster
                .getClient()
                .resolveOutcome(new TransactionId(committed.getStartTs(), Key.ofUtf8("z-2"))))
        .isEqualTo(result);
    assertThat(
            cluster
                .getClient()
                .resolveOutcome(new TransactionId(undecided.getStartTs(), Key.ofUtf8("z-3"))))
        .isInstanceOf(CommitResult.Aborted.class);
    assertThat(undecided.commit()).isInstanceOf(CommitResult.Aborted.class);
  }

  @Test
  void closesTimestampsBetweenFlushesWhileTheGroupHasLocks() {
    Transaction transaction = prepareTransaction(-1);
    long preparedTs = cluster.getClient().fetchTimestamp();
    HostedGroup group = cluster.getNode(cluster.awaitLeader(GROUP)).getGroups().getGroup(GROUP);

    InProcessCluster.waitUpToTimeout()
        .untilAsserted(
            () ->
                assertThat(group.getStore().readWatermark().closedTs()).isGreaterThan(preparedTs));

    assertThat(transaction.commit()).isInstanceOf(CommitResult.Committed.class);
  }

  private static Transaction prepareTransaction(int index) {
    Transaction transaction = cluster.getClient().beginTransaction();
    transaction.put(Key.ofUtf8("z" + index), ByteString.EMPTY);
    transaction.put(Key.ofUtf8("a-secondary" + index), ByteString.EMPTY);
    transaction.prepare();
    return transaction;
  }

  private static void prewriteKey(GroupId group, String key, PrewriteRequest.Builder request) {
    request.setExpiryTs(Long.MAX_VALUE).addMutationsBuilder().setKey(toBytes(key));
    var command = Command.newBuilder().setKv(KvOperation.newBuilder().setPrewrite(request));
    assertThat(
            cluster
                .awaitLeaderReplica(group)
                .executeCommand(command, ProposalPriority.PACED)
                .getKv()
                .hasStatus())
        .isTrue();
  }

  private static ByteString toBytes(String text) {
    return ByteString.copyFromUtf8(text);
  }

  /** Flushes only {@link #GROUP}, as if the other groups were outside the task. */
  private static void awaitWatermarks(long timestamp) {
    InProcessCluster.waitUpToTimeout()
        .atMost(InProcessCluster.TIMEOUT.dividedBy(2))
        .ignoreExceptionsInstanceOf(UnavailableException.class)
        .untilAsserted(() -> assertThat(closeTimestamp().getLowestTs()).isGreaterThan(timestamp));
  }

  private static Watermark closeTimestamp() {
    return cluster.getAdapter(cluster.awaitLeader(GROUP)).getFeed().closeTimestamp(GROUP);
  }
}

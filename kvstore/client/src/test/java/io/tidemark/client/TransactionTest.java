package io.tidemark.client;

import static io.tidemark.api.proto.TransactionStatus.State.ABSENT;
import static io.tidemark.api.proto.TransactionStatus.State.COMMITTED;
import static io.tidemark.api.proto.TransactionStatus.State.PENDING;
import static io.tidemark.api.proto.TransactionStatus.State.ROLLED_BACK;
import static io.tidemark.client.FakeCluster.createError;
import static io.tidemark.client.FakeCluster.createRoute;
import static io.tidemark.client.FakeCluster.createStatus;
import static io.tidemark.client.FakeCluster.createSuccess;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.grpc.Context;
import io.grpc.Deadline;
import io.tidemark.api.GroupId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Limits;
import io.tidemark.api.Route;
import io.tidemark.api.Timestamps;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.CommitRequest;
import io.tidemark.api.proto.KvError;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.KvResult;
import io.tidemark.api.proto.LockInfo;
import io.tidemark.api.proto.ResolveLocksRequest;
import io.tidemark.api.proto.TransactionStatus;
import io.tidemark.client.routing.PlacementClient;
import io.tidemark.runtime.concurrent.Deadlines;
import io.tidemark.runtime.rpc.ChannelPool;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Checks the exact operations that a transaction sends for each answer of the store. */
class TransactionTest {
  private static final Key PRIMARY = Key.ofUtf8("a");
  private static final Key COLOCATED = Key.ofUtf8("b");
  private static final Key REMOTE = Key.ofUtf8("x");
  private static final ByteString VALUE = ByteString.copyFromUtf8("value");
  private static final KvResult UNAVAILABLE = createError(KvError.Code.UNAVAILABLE, error -> error);
  private static final Map<String, String> NO_RESENDS = Map.of("client.attempt_timeout", "30s");
  private static final Map<String, String> SHORT_TIMEOUT = Map.of("client.operation_timeout", "3s");

  @AutoClose private final FakeCluster cluster = new FakeCluster();

  /** Loads the gRPC classes, which could otherwise use up a short timeout on a slow machine. */
  @BeforeAll
  static void warmUp() {
    try (var cluster = new FakeCluster();
        var client = cluster.connectClient(Map.of())) {
      var _ = client.runTransaction(TransactionTest::writeKeys);
    }
  }

  @Test
  void commitsInsideACancelledGrpcContext() throws Exception {
    Context.CancellableContext callerContext = Context.current().withCancellation();
    callerContext.close();

    CommitResult result =
        callerContext.call(
            () -> {
              try (var client = cluster.connectClient(NO_RESENDS)) {
                return client.runTransaction(TransactionTest::writeKeys);
              }
            });

    assertThat(result).isInstanceOf(CommitResult.Committed.class);
  }

  @Test
  void urgentTimestampIgnoresACancelledGrpcContext() throws Exception {
    Context.CancellableContext callerContext = Context.current().withCancellation();
    callerContext.close();

    try (var channels = new ChannelPool(cluster.getConfig());
        var timestamps =
            new TimestampClient(
                new PlacementClient(cluster.getConfig(), channels), cluster.getConfig().client())) {
      Deadline deadline = Deadlines.createDeadline(Duration.ofSeconds(20));
      assertThat(
              callerContext.call(() -> timestamps.fetchTimestamp(deadline, /* isUrgent= */ true)))
          .isPositive();
    }
  }

  @Test
  void administrationStopsInACancelledGrpcContext() {
    Context.CancellableContext callerContext = Context.current().withCancellation();
    callerContext.close();

    try (var client = cluster.connectClient(Map.of())) {
      assertThat(client.openSnapshot().get(PRIMARY)).isEmpty();
      assertThatThrownBy(
              () -> callerContext.call(() -> client.getAdmin().describeGroup(new GroupId(1))))
          .isInstanceOf(UnavailableException.class)
          .hasMessageNotContaining("timed out");
    }
  }

  @Test
  void usesTheAnswerToAPrewriteThatArrivesAfterTheAttemptTimeout() {
    var redirectCount = new Semaphore(0);
    cluster.handler =
        (node, operation) -> {
          if (node.equals("second")) {
            if (operation.hasPrewrite()) {
              redirectCount.release();
            }
            return createError(KvError.Code.NOT_LEADER, error -> error.setLeaderNode("first"));
          }
          if (operation.hasPrewrite()) {
            // The leader answers only after the client has given it up and asked another replica.
            redirectCount.acquireUninterruptibly();
          }
          return FakeCluster.createSuccess(operation);
        };

    try (var client = cluster.connectClient(Map.of("client.attempt_timeout", "200ms"))) {
      assertThat(client.runTransaction(transaction -> transaction.put(PRIMARY, VALUE)))
          .isInstanceOf(CommitResult.Committed.class);
    } finally {
      redirectCount.release(Short.MAX_VALUE);
    }
  }

  @Test
  void sendsALargePrewriteOnceOverASlowLink() {
    var secondCopy = new CountDownLatch(1);
    cluster.handler =
        (node, operation) -> {
          if (node.equals("second")) {
            if (operation.hasPrewrite()) {
              secondCopy.countDown();
            }
            return createError(KvError.Code.NOT_LEADER, error -> error.setLeaderNode("first"));
          }
          if (operation.hasPrewrite()) {
            // The delay is the transfer time of the value at 1 Mbit/s.
            var _ = Uninterruptibles.awaitUninterruptibly(secondCopy, Duration.ofSeconds(8));
          }
          return createSuccess(operation);
        };
    ByteString value = ByteString.copyFrom(new byte[1_000_000]);

    try (var client = cluster.connectClient(Map.of())) {
      assertThat(client.runTransaction(transaction -> transaction.put(PRIMARY, value)))
          .isInstanceOf(CommitResult.Committed.class);
    }

    assertThat(cluster.listOperations(KvOperation::hasPrewrite)).hasSize(1);
  }

  @Test
  void blindTransactionChoosesAKeyThatWasLockedAsItsPrimary() {
    Key hotKey = Key.ofUtf8("longer-hot-key");
    var lock =
        LockInfo.newBuilder()
            .setKey(hotKey.toByteString())
            .setPrimaryKey(hotKey.toByteString())
            .setPrimaryGroup(1)
            .setStartTs(1);
    cluster.scriptResults(
        KvOperation::hasPrewrite, createError(KvError.Code.LOCKED, error -> error.addLocks(lock)));
    cluster.scriptResults(
        KvOperation::hasCheckTransaction,
        FakeCluster.createStatus(TransactionStatus.State.COMMITTED, 2));

    try (var client = cluster.connectClient(NO_RESENDS)) {
      for (int count = 0; count < 2; count++) {
        client
            .runTransaction(
                transaction -> {
                  transaction.markBlind();
                  transaction.delete(Key.ofUtf8("a"));
                  transaction.delete(hotKey);
                })
            .checkCommitted();
      }
    }

    assertThat(cluster.listOperations(KvOperation::hasCommit))
        .map(operation -> operation.getCommit().getPrimaryKey().toStringUtf8())
        .containsExactly("a", "longer-hot-key");
  }

  @Test
  void largePrewriteLeavesASilentNode() {
    cluster.handler = (node, operation) -> node.equals("first") ? null : createSuccess(operation);
    ByteString value = ByteString.copyFrom(new byte[1_000_000]);

    try (var client = cluster.connectClient(Map.of("client.attempt_timeout", "200ms"))) {
      assertThat(client.runTransaction(transaction -> transaction.put(PRIMARY, value)))
          .isInstanceOf(CommitResult.Committed.class);
    }
  }

  @Test
  void heartbeatDoesNotWaitBehindAPrewrite() {
    var heartbeat = new CountDownLatch(1);
    cluster.handler =
        (node, operation) -> {
          if (node.equals("first") && operation.hasHeartbeat()) {
            heartbeat.countDown();
          }
          // As on a slow link, nothing else arrives on the stream of the prewrite meanwhile.
          return operation.hasPrewrite()
                  && !Uninterruptibles.awaitUninterruptibly(heartbeat, Duration.ofSeconds(20))
              ? FakeCluster.createStatus(TransactionStatus.State.ROLLED_BACK, 0)
              : FakeCluster.createSuccess(operation);
        };

    try (var client = cluster.connectClient(NO_RESENDS);
        Transaction transaction = client.beginTransaction()) {
      transaction.put(PRIMARY, VALUE);
      assertThat(transaction.commit()).isInstanceOf(CommitResult.Committed.class);
    }
  }

  @Test
  void choosesShortestKeyAsPrimary() {
    Key longKey = Key.ofUtf8("a".repeat(100));
    try (var client = cluster.connectClient(NO_RESENDS)) {
      var _ =
          client.runTransaction(
              transaction -> List.of(longKey, COLOCATED).forEach(transaction::delete));
    }

    CommitRequest commit = cluster.listOperations(KvOperation::hasCommit).getFirst().getCommit();
    assertThat(commit.getPrimaryKey()).isEqualTo(COLOCATED.toByteString());
    assertThat(commit.getSecondaryKeysList()).containsExactly(longKey.toByteString());
  }

  @Test
  void commitsPrimaryThenSecondariesThenForgets() {
    CommitResult result = commitOnce(NO_RESENDS);

    List<KvOperation> operations = cluster.listOperations(_ -> true);
    assertThat(operations)
        .map(operation -> operation.getRequestCase() + "@" + operation.getGroup())
        .containsExactly(
            "PREWRITE@1", "PREWRITE@2", "COMMIT@1", "RESOLVE_LOCKS@2", "FORGET_TRANSACTION@1");
    CommitRequest commit = operations.get(2).getCommit();
    assertThat(result).isEqualTo(new CommitResult.Committed(commit.getCommitTs()));
    assertThat(commit.getSecondaryKeysList()).containsExactly(COLOCATED.toByteString());
    assertThat(commit.getIncludesAllKeys()).isFalse();
    assertThat(operations.get(3).getResolveLocks().getStatus().getCommitTs())
        .isEqualTo(commit.getCommitTs());
  }

  @Test
  void neverChangesTheCommitTimestamp() {
    cluster.scriptResults(KvOperation::hasCommit, UNAVAILABLE, createStatus(PENDING, 0));

    CommitResult result = commitOnce(NO_RESENDS);

    List<Long> timestamps = listCommitTimestamps();
    assertThat(timestamps).hasSize(2).containsOnly(timestamps.getFirst());
    assertThat(result).isInstanceOf(CommitResult.Unknown.class);
  }

  @Test
  void resendsCommitUnchangedAfterLostResponse() {
    cluster.scriptResults(KvOperation::hasCommit, (KvResult) null);

    CommitResult result = commitOnce(Map.of("client.attempt_timeout", "500ms"));

    assertThat(result).isInstanceOf(CommitResult.Committed.class);
    assertThat(listCommitTimestamps())
        .hasSizeGreaterThan(1)
        .containsOnly(((CommitResult.Committed) result).commitTs());
  }

  @Test
  void unansweredCommitIsUnknownAndNeitherRolledBackNorRetried() {
    cluster.handler =
        (_, operation) -> operation.hasCommit() ? UNAVAILABLE : createSuccess(operation);

    CommitResult result;
    try (var client = cluster.connectClient(SHORT_TIMEOUT)) {
      result = client.runTransaction(TransactionTest::writeKeys);
    }

    assertThat(result).isInstanceOf(CommitResult.Unknown.class);
    assertThat(listCommitTimestamps()).containsOnly(((CommitResult.Unknown) result).minCommitTs());
    assertThat(cluster.listOperations(KvOperation::hasResolveLocks)).isEmpty();
  }

  @Test
  void abortsIfNoCommitTimestampCanBeFetched() {
    cluster.handler =
        (_, operation) -> {
          cluster.isPlacementAvailable = false;
          return createSuccess(operation);
        };

    assertRolledBackWithoutCommit(commitOnce(SHORT_TIMEOUT));
  }

  @Test
  void writeConflictRollsBackEveryGroup() {
    cluster.scriptResults(
        KvOperation::hasPrewrite, createError(KvError.Code.WRITE_CONFLICT, error -> error));

    assertRolledBackWithoutCommit(commitOnce(NO_RESENDS));
  }

  @Test
  void prewriteAfterRollbackAborts() {
    cluster.scriptResults(KvOperation::hasPrewrite, createStatus(ROLLED_BACK, 0));

    assertRolledBackWithoutCommit(commitOnce(NO_RESENDS));
  }

  @Test
  void openClientRepeatsEachFailedStepOfTheCleanup() {
    cluster.scriptResults(KvOperation::hasResolveLocks, UNAVAILABLE);
    try (var client = cluster.connectClient(NO_RESENDS)) {
      var _ = client.runTransaction(TransactionTest::writeKeys);
      waitForForgetCount(1);

      cluster.scriptResults(KvOperation::hasForgetTransaction, UNAVAILABLE);
      var _ = client.runTransaction(TransactionTest::writeKeys);
      waitForForgetCount(3);
    }

    assertThat(cluster.listOperations(KvOperation::hasResolveLocks)).hasSize(3);
    assertThat(cluster.listOperations(KvOperation::hasForgetTransaction)).hasSize(3);
  }

  @Test
  void openClientRepeatsAResolutionThatIsNeverAnswered() {
    cluster.handler =
        (_, operation) ->
            operation.hasResolveLocks()
                    && cluster.listOperations(KvOperation::hasResolveLocks).size() == 1
                ? null
                : createSuccess(operation);
    try (var client = cluster.connectClient(Map.of("client.attempt_timeout", "200ms"))) {
      var _ = client.runTransaction(TransactionTest::writeKeys);

      waitForForgetCount(1);
    }
  }

  private void waitForForgetCount(int minCount) {
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> cluster.listOperations(KvOperation::hasForgetTransaction).size() >= minCount);
  }

  @Test
  void keepsCommitRecordWhileSecondaryIsUnresolved() {
    cluster.handler =
        (_, operation) -> operation.hasResolveLocks() ? UNAVAILABLE : createSuccess(operation);

    assertThat(commitOnce(SHORT_TIMEOUT)).isInstanceOf(CommitResult.Committed.class);
    assertThat(cluster.listOperations(KvOperation::hasForgetTransaction)).isEmpty();
  }

  @Test
  void resolvesSecondaryThatJoinedPrimaryGroupBetweenCommitAttempts() {
    try (var client = cluster.connectClient(NO_RESENDS)) {
      cluster.handler =
          (_, operation) -> {
            if (operation.hasCommit() && listCommitTimestamps().size() == 1) {
              client.getRouteCache().putRoute(new Route(KeyRange.ALL, new GroupId(1)));
              return UNAVAILABLE;
            }
            return createSuccess(operation);
          };
      assertThat(client.runTransaction(TransactionTest::writeKeys))
          .isInstanceOf(CommitResult.Committed.class);
    }

    assertThat(cluster.listOperations(KvOperation::hasResolveLocks))
        .flatMap(operation -> operation.getResolveLocks().getKeysList())
        .containsExactly(REMOTE.toByteString());
  }

  @Test
  void neverCommitsBelowMinimumOfSecondary() {
    var status = TransactionStatus.newBuilder().setState(PENDING).setMinCommitTs(Long.MAX_VALUE);
    cluster.scriptResults(
        operation -> operation.getGroup() == 2, KvResult.newBuilder().setStatus(status).build());

    assertRolledBackWithoutCommit(commitOnce(NO_RESENDS));
  }

  @Test
  void abortsOnLiveLockOfOlderTransaction() {
    cluster.scriptResults(KvOperation::hasPrewrite, createLockedError(1));

    assertRolledBackWithoutCommit(commitOnce(NO_RESENDS));
  }

  @Test
  void waitsForYoungerTransactionWithoutPushingIt() {
    cluster.scriptResults(KvOperation::hasPrewrite, createLockedError(Long.MAX_VALUE));

    assertThat(commitOnce(NO_RESENDS)).isInstanceOf(CommitResult.Committed.class);
    assertThat(cluster.listOperations(KvOperation::hasCheckTransaction))
        .map(operation -> operation.getCheckTransaction().getPush())
        .containsExactly(false);
  }

  @Test
  void readFinishesCommittedTransactionWithPrimaryTimestamp() {
    cluster.scriptResults(KvOperation::hasGet, createLockedError(1));
    cluster.scriptResults(KvOperation::hasCheckTransaction, createStatus(COMMITTED, 7));

    try (var client = cluster.connectClient(NO_RESENDS)) {
      assertThat(client.openSnapshot().get(PRIMARY)).isEmpty();
    }

    assertThat(cluster.listOperations(KvOperation::hasResolveLocks))
        .map(operation -> operation.getResolveLocks().getStatus())
        .containsExactly(createStatus(COMMITTED, 7).getStatus());
  }

  @Test
  void doesNotPushSecondaryWhosePrimaryIsAbsent() {
    cluster.scriptResults(KvOperation::hasCheckTransaction, createStatus(ABSENT, 0));
    List<LockInfo> locks = createLockedError(1).getError().getLocksList();

    try (var client = cluster.connectClient(NO_RESENDS)) {
      assertThat(
              client.getLockResolver().pushLocks(new GroupId(1), locks, 9, Duration.ofMinutes(1)))
          .isEqualTo(locks);
    }
    assertThat(cluster.listOperations(KvOperation::hasResolveLocks)).isEmpty();
  }

  @Test
  void followsLeaderHintAndMovedRegion() {
    cluster.handler =
        (node, operation) -> {
          if (node.equals("first")) {
            return createError(KvError.Code.NOT_LEADER, error -> error.setLeaderNode("second"));
          }
          if (operation.getGroup() == 2) {
            cluster.routes = List.of(createRoute("", "", 1));
            return createError(
                KvError.Code.WRONG_GROUP, error -> error.setKey(REMOTE.toByteString()));
          }
          return createSuccess(operation);
        };

    assertThat(commitOnce(NO_RESENDS)).isInstanceOf(CommitResult.Committed.class);
    assertThat(cluster.listOperations(KvOperation::hasCommit))
        .map(operation -> operation.getCommit().getIncludesAllKeys())
        .containsExactly(true);
  }

  @Test
  void renewsLocksOfPreparedTransaction() {
    try (var client = cluster.connectClient(Map.of("client.lock_ttl", "300ms"));
        Transaction transaction = client.beginTransaction()) {
      writeKeys(transaction);
      transaction.prepare();
      long expiryTs =
          cluster.listOperations(KvOperation::hasPrewrite).getFirst().getPrewrite().getExpiryTs();

      Predicate<KvOperation> isRenewal =
          operation -> operation.getHeartbeat().getExpiryTs() > expiryTs;
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> cluster.listOperations(isRenewal).size() > 1);
    }
  }

  @Test
  void renewalsFollowAStepOfTheClustersTime() {
    try (var client = cluster.connectClient(Map.of("client.lock_ttl", "300ms"));
        Transaction transaction = client.beginTransaction()) {
      writeKeys(transaction);
      transaction.prepare();
      cluster.advanceClock(Duration.ofHours(1));

      long currentTs = Timestamps.plus(transaction.getStartTs(), Duration.ofHours(1));
      Predicate<KvOperation> isRenewal =
          operation -> operation.getHeartbeat().getExpiryTs() > currentTs;
      await()
          .atMost(Duration.ofSeconds(30))
          .until(() -> !cluster.listOperations(isRenewal).isEmpty());
    }
  }

  @Test
  void locksThePrimaryInTheFirstOperation() {
    try (var client = cluster.connectClient(NO_RESENDS);
        Transaction transaction = client.beginTransaction()) {
      transaction.put(Key.ofUtf8("aa"), ByteString.copyFrom(new byte[Limits.MAX_VALUE_BYTES]));
      transaction.put(COLOCATED, VALUE);
      transaction.prepare();
    }

    var prewrite = cluster.listOperations(KvOperation::hasPrewrite).getFirst().getPrewrite();
    assertThat(prewrite.getMutations(0).getKey()).isEqualTo(prewrite.getPrimaryKey());
  }

  @Test
  void readsOwnWritesAndDistinguishesEmptyFromDeleted() {
    try (var client = cluster.connectClient(NO_RESENDS);
        Transaction transaction = client.beginTransaction()) {
      transaction.put(PRIMARY, ByteString.EMPTY);
      transaction.put(REMOTE, VALUE);
      transaction.delete(REMOTE);

      assertThat(transaction.getAll(List.of(PRIMARY, REMOTE)))
          .isEqualTo(Map.of(PRIMARY, ByteString.EMPTY));
    }
    assertThat(cluster.listOperations(_ -> true)).isEmpty();
  }

  @Test
  void sizeLimitCountsOnlyLastWriteOfEachKey() {
    ByteString value = ByteString.copyFrom(new byte[Limits.MAX_VALUE_BYTES - 1]);
    try (var client = cluster.connectClient(NO_RESENDS);
        Transaction transaction = client.beginTransaction()) {
      for (int index = 0; index < 128; index++) {
        transaction.put(Key.wrap(new byte[] {(byte) (index % 64)}), value);
      }

      assertThatThrownBy(() -> transaction.delete(REMOTE))
          .isInstanceOf(InvalidInputException.class)
          .hasMessage("transaction has 67108865 bytes; the limit is 67108864 bytes");
    }
  }

  @Test
  void concurrentRequestsGetDistinctIncreasingTimestamps() {
    try (var client = cluster.connectClient(NO_RESENDS)) {
      List<CompletableFuture<Long>> requests =
          Stream.generate(client.getTimestampClient()::fetchTimestampAsync).limit(5000).toList();

      assertThat(requests).map(CompletableFuture::join).isSorted().doesNotHaveDuplicates();
    }
  }

  @Test
  void closeFailsPendingOperations() {
    cluster.handler = (_, _) -> null;
    CompletableFuture<CommitResult> result;
    try (var client = cluster.connectClient(NO_RESENDS)) {
      result = client.runTransactionAsync(TransactionTest::writeKeys);
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> cluster.listOperations(KvOperation::hasPrewrite).size() == 2);
    }

    assertThat(((CommitResult.Aborted) result.join()).cause()).hasMessage("the client is closed");
  }

  /** Returns after the client has closed, so that its background operations have been sent. */
  private CommitResult commitOnce(Map<String, String> overrides) {
    try (var client = cluster.connectClient(overrides);
        Transaction transaction = client.beginTransaction()) {
      writeKeys(transaction);
      return transaction.commit();
    }
  }

  private static void writeKeys(Transaction transaction) {
    List.of(REMOTE, PRIMARY, COLOCATED).forEach(key -> transaction.put(key, VALUE));
  }

  private static KvResult createLockedError(long startTs) {
    var lock =
        LockInfo.newBuilder()
            .setKey(PRIMARY.toByteString())
            .setPrimaryKey(REMOTE.toByteString())
            .setStartTs(startTs);
    return createError(KvError.Code.LOCKED, error -> error.addLocks(lock));
  }

  private List<Long> listCommitTimestamps() {
    return Lists.transform(
        cluster.listOperations(KvOperation::hasCommit),
        operation -> operation.getCommit().getCommitTs());
  }

  private void assertRolledBackWithoutCommit(CommitResult result) {
    assertThat(result.isRetryable()).as("%s", result).isTrue();
    assertThat(listCommitTimestamps()).isEmpty();
    assertThat(cluster.listOperations(KvOperation::hasResolveLocks))
        .map(KvOperation::getResolveLocks)
        .allMatch(request -> request.getStatus().getState() == ROLLED_BACK)
        .flatMap(ResolveLocksRequest::getKeysList)
        .map(Key::of)
        .containsExactlyInAnyOrder(PRIMARY, COLOCATED, REMOTE);
  }
}

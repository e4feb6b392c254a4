package io.tidemark.client;

import static io.tidemark.client.TransactionLimit.INITIAL_LIMIT;
import static io.tidemark.client.TransactionLimit.MIN_LIMIT;
import static io.tidemark.client.TransactionLimit.SLOW_ATTEMPT_DURATION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.api.Key;
import io.tidemark.api.proto.KvError;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.KvResult;
import io.tidemark.api.proto.LockInfo;
import io.tidemark.runtime.rpc.ChannelPool;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Checks that a client bounds its running transactions, and which ones count. */
class TransactionLimitTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int TRANSACTION_COUNT = 2 * INITIAL_LIMIT;
  private static final Key OTHER_GROUP_KEY = Key.ofUtf8("z");
  private static final KvResult YOUNGER_LOCK =
      FakeCluster.createError(
          KvError.Code.LOCKED,
          error -> error.addLocks(LockInfo.newBuilder().setStartTs(Long.MAX_VALUE)));

  @AutoClose private final FakeCluster cluster = new FakeCluster();

  @AutoClose
  private final TidemarkClient client =
      cluster.connectClient(
          Map.of("client.operation_timeout", "2m", "client.attempt_timeout", "2m"));

  @Test
  void fallsOnlyForAttemptsThatAreSlowAndConflict() {
    var limit = new TransactionLimit();

    recordAttempts(limit, SLOW_ATTEMPT_DURATION, /* hasConflicted= */ false);
    recordAttempts(limit, SLOW_ATTEMPT_DURATION.dividedBy(2), /* hasConflicted= */ true);
    assertThat(limit.getLimit()).isEqualTo(INITIAL_LIMIT);

    recordAttempts(limit, SLOW_ATTEMPT_DURATION, /* hasConflicted= */ true);
    assertThat(limit.getLimit()).isEqualTo(MIN_LIMIT);

    recordAttempts(limit, SLOW_ATTEMPT_DURATION, /* hasConflicted= */ false);
    assertThat(limit.getLimit()).isEqualTo(INITIAL_LIMIT);
  }

  @Test
  void growsToFourTimesTheRunningTransactions() {
    var limit = new TransactionLimit();
    IntStream.range(0, 100).forEach(_ -> limit.takeSlot());

    recordAttempts(limit, Duration.ZERO, /* hasConflicted= */ false);

    assertThat(limit.getLimit()).isEqualTo(400);
  }

  @Test
  void readOnlyTransactionsRaiseTheLimit() {
    try (var channels = new ChannelPool(cluster.getConfig());
        var context = ClientContext.open(cluster.getConfig(), channels)) {
      TransactionLimit limit = context.transactionLimit();
      recordAttempts(limit, SLOW_ATTEMPT_DURATION, /* hasConflicted= */ true);

      for (int index = 0; index < 8; index++) {
        try (var attempts = new TransactionAttempts(context);
            var transaction = attempts.beginTransaction()) {
          assertThat(transaction.get(OTHER_GROUP_KEY)).isEmpty();
          assertThat(transaction.commit()).isInstanceOf(CommitResult.Committed.class);
        }
      }

      assertThat(limit.getLimit()).isGreaterThan(MIN_LIMIT);
    }
  }

  @Test
  void transactionsThatWaitForLocksHoldBackNewOnes() {
    failPrewritesOfFirstGroup(YOUNGER_LOCK);

    var results = startTransactions(client, Transaction::delete);
    await().atMost(TIMEOUT).until(() -> countPrewrittenKeys() >= INITIAL_LIMIT);

    // Threads that find the last slot free at the same moment all take it.
    await()
        .during(Duration.ofSeconds(1))
        .atMost(TIMEOUT)
        .until(() -> countPrewrittenKeys() < INITIAL_LIMIT * 3 / 2);
    cluster.handler = (_, operation) -> FakeCluster.createSuccess(operation);
    assertAllCommit(results);
  }

  /** The owner of the lock may be a prepared transaction whose thread runs another one. */
  @Test
  void lockWaitsBeyondTheAttemptTimeoutHoldBackNoOthers() {
    failPrewritesOfFirstGroup(YOUNGER_LOCK);

    try (var defaultClient = cluster.connectClient(Map.of("client.operation_timeout", "2m"))) {
      assertOtherGroupCommits(defaultClient);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"NOT_LEADER", "OVERLOADED"})
  void transactionsOfAGroupThatRefusesHoldBackNoOthers(KvError.Code code) {
    failPrewritesOfFirstGroup(FakeCluster.createError(code, error -> error));

    assertOtherGroupCommits(client);
  }

  @Test
  void applicationCodeHoldsNoSlot() {
    var readCount = new AtomicInteger();
    var lastRead = new CompletableFuture<Boolean>();

    assertAllCommit(
        startTransactions(
            client,
            (transaction, key) -> {
              assertThat(transaction.get(key)).isEmpty();
              if (readCount.incrementAndGet() == TRANSACTION_COUNT) {
                lastRead.complete(true);
              }
              lastRead.join();
              transaction.delete(key);
            }));
  }

  private void failPrewritesOfFirstGroup(KvResult error) {
    cluster.handler =
        (_, operation) ->
            operation.hasPrewrite() && operation.getGroup() == 1
                ? error
                : FakeCluster.createSuccess(operation);
  }

  private void assertOtherGroupCommits(TidemarkClient client) {
    var results = startTransactions(client, Transaction::delete);
    await().atMost(TIMEOUT).until(() -> countPrewrittenKeys() == TRANSACTION_COUNT);

    assertThat(client.runTransaction(transaction -> transaction.delete(OTHER_GROUP_KEY)))
        .isInstanceOf(CommitResult.Committed.class);
    cluster.handler = (_, operation) -> FakeCluster.createSuccess(operation);
    assertAllCommit(results);
  }

  private static List<CompletableFuture<CommitResult>> startTransactions(
      TidemarkClient client, BiConsumer<Transaction, Key> body) {
    return IntStream.range(0, TRANSACTION_COUNT)
        .mapToObj(index -> Key.ofUtf8("a" + index))
        .map(key -> client.runTransactionAsync(transaction -> body.accept(transaction, key)))
        .toList();
  }

  private long countPrewrittenKeys() {
    return cluster.listOperations(KvOperation::hasPrewrite).stream()
        .map(operation -> operation.getPrewrite().getPrimaryKey())
        .distinct()
        .count();
  }

  private static void assertAllCommit(List<CompletableFuture<CommitResult>> results) {
    for (var result : results) {
      assertThat(result).succeedsWithin(TIMEOUT).isInstanceOf(CommitResult.Committed.class);
    }
  }

  private static void recordAttempts(
      TransactionLimit limit, Duration duration, boolean hasConflicted) {
    IntStream.range(0, 2000).forEach(_ -> limit.recordAttempt(duration, hasConflicted));
  }
}

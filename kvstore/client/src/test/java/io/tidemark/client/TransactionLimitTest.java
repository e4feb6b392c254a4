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
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Checks that a client bounds its running transactions, and which ones count. */
class TransactionLimitTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int TRANSACTION_COUNT = 2 * INITIAL_LIMIT;

  @AutoClose private final FakeCluster cluster = new FakeCluster();

  @AutoClose
  private final TidemarkClient client =
      cluster.connectClient(Map.of("client.operation_timeout", "2m"));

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
  void transactionsThatWaitForLocksHoldBackNewOnes() {
    KvResult youngerLock =
        FakeCluster.createError(
            KvError.Code.LOCKED,
            error -> error.addLocks(LockInfo.newBuilder().setStartTs(Long.MAX_VALUE)));
    cluster.handler =
        (_, operation) ->
            operation.hasPrewrite() ? youngerLock : FakeCluster.createSuccess(operation);

    var results = startTransactions(Transaction::delete);
    await().atMost(TIMEOUT).until(() -> countPrewrittenKeys() >= INITIAL_LIMIT);

    // Threads that find the last slot free at the same moment all take it.
    await()
        .during(Duration.ofSeconds(1))
        .atMost(TIMEOUT)
        .until(() -> countPrewrittenKeys() < INITIAL_LIMIT * 3 / 2);
    cluster.handler = (_, operation) -> FakeCluster.createSuccess(operation);
    assertAllCommit(results);
  }

  @Test
  void transactionsOfALeaderlessGroupHoldBackNoOthers() {
    KvResult notLeader = FakeCluster.createError(KvError.Code.NOT_LEADER, error -> error);
    cluster.handler =
        (_, operation) ->
            operation.getGroup() == 1 ? notLeader : FakeCluster.createSuccess(operation);

    var results = startTransactions(Transaction::delete);
    await().atMost(TIMEOUT).until(() -> countPrewrittenKeys() == TRANSACTION_COUNT);

    assertThat(client.runTransaction(transaction -> transaction.delete(Key.ofUtf8("z"))))
        .isInstanceOf(CommitResult.Committed.class);
    cluster.handler = (_, operation) -> FakeCluster.createSuccess(operation);
    assertAllCommit(results);
  }

  @Test
  void applicationCodeHoldsNoSlot() {
    var readCount = new AtomicInteger();
    var lastRead = new CompletableFuture<Boolean>();

    assertAllCommit(
        startTransactions(
            (transaction, key) -> {
              assertThat(transaction.get(key)).isEmpty();
              if (readCount.incrementAndGet() == TRANSACTION_COUNT) {
                lastRead.complete(true);
              }
              lastRead.join();
              transaction.delete(key);
            }));
  }

  private List<CompletableFuture<CommitResult>> startTransactions(
      BiConsumer<Transaction, Key> body) {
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

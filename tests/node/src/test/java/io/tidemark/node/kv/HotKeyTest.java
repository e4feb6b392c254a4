package io.tidemark.node.kv;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.grpc.Deadline;
import io.tidemark.api.Key;
import io.tidemark.client.CommitResult;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.Transaction;
import io.tidemark.node.InProcessCluster;
import io.tidemark.runtime.concurrent.Deadlines;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Increments counters from two clients at once. */
class HotKeyTest {
  private static final int TRANSACTION_COUNT = 200;

  @RegisterExtension
  static final InProcessCluster cluster =
      new InProcessCluster(Map.of("client.operation_timeout", "90s"));

  private final AtomicInteger attemptCount = new AtomicInteger();

  @Test
  void concurrentIncrementsAllCommitInFewAttempts() {
    Key counter = Key.ofUtf8("counter");

    runConcurrently(transaction -> incrementCounter(transaction, counter));

    assertThat(readCounter(counter)).isEqualTo(TRANSACTION_COUNT);
    assertThat(attemptCount).hasValueLessThan(3 * TRANSACTION_COUNT);
  }

  @Test
  void transactionsThatWriteTwoOfThreeHotKeysAllCommit() {
    List<Key> counters = List.of(Key.ofUtf8("a"), Key.ofUtf8("b"), Key.ofUtf8("c"));

    runConcurrently(
        transaction -> {
          int firstIndex = attemptCount.get();
          incrementCounter(transaction, counters.get(firstIndex % 3));
          incrementCounter(transaction, counters.get((firstIndex + 1) % 3));
        });

    assertThat(counters.stream().mapToInt(HotKeyTest::readCounter).sum())
        .isEqualTo(2 * TRANSACTION_COUNT);
  }

  @Test
  void blindWritersAndIncrementsOfOneKeyAllCommitInTimestampOrder() {
    Key counter = Key.ofUtf8("mixed-counter");
    var valuesByCommitTs = new TreeMap<Long, Integer>();
    List<CompletableFuture<CommitResult>> results = new ArrayList<>();
    for (int index = 0; index < TRANSACTION_COUNT; index++) {
      Key otherKey = Key.ofUtf8("m" + index);
      int value = getBlindValue(index);
      results.add(
          cluster
              .getClient()
              .runTransactionAsync(
                  transaction -> {
                    transaction.delete(otherKey);
                    if (value == 0) {
                      incrementCounter(transaction, counter);
                    } else {
                      transaction.markBlind();
                      transaction.put(counter, ByteString.copyFromUtf8(Integer.toString(value)));
                    }
                  }));
    }
    for (int index = 0; index < TRANSACTION_COUNT; index++) {
      long commitTs = ((CommitResult.Committed) results.get(index).join()).commitTs();
      assertThat(valuesByCommitTs.put(commitTs, getBlindValue(index))).isNull();
    }

    int expected = 0;
    for (var commit : valuesByCommitTs.entrySet()) {
      expected = commit.getValue() == 0 ? expected + 1 : commit.getValue();
      assertThat(cluster.getClient().openSnapshot(commit.getKey()).get(counter))
          .map(HotKeyTest::parseCounter)
          .hasValue(expected);
    }
  }

  /** Returns 0 for a transaction that increments. */
  private static int getBlindValue(int index) {
    return index % 4 == 0 ? 0 : 1000 * index;
  }

  @Test
  void keyKeepsCommittingWhileItsOldestWaitersTimeOut() throws InterruptedException {
    Key counter = Key.ofUtf8("saturated");
    var config = cluster.getConfig().withOverrides(Map.of("client.operation_timeout", "2s"));
    List<CompletableFuture<CommitResult>> results = new ArrayList<>();
    try (var firstClient = TidemarkClient.connect(config);
        var secondClient = TidemarkClient.connect(config)) {
      // Arrivals continue faster than the key commits, so that its queue stays full.
      Deadline deadline = Deadlines.createDeadline(InProcessCluster.TIMEOUT);
      var hasTimedOut = new AtomicBoolean();
      var laterCommitCount = new AtomicInteger();
      while (laterCommitCount.get() < 100 && !deadline.isExpired()) {
        results.add(
            (results.size() % 2 == 0 ? firstClient : secondClient)
                .runTransactionAsync(
                    transaction -> {
                      incrementCounter(transaction, counter);
                      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(30));
                    })
                .whenComplete(
                    (result, _) -> {
                      if (!(result instanceof CommitResult.Committed)) {
                        hasTimedOut.set(true);
                      } else if (hasTimedOut.get()) {
                        laterCommitCount.incrementAndGet();
                      }
                    }));
        Thread.sleep(10);
      }
      results.forEach(CompletableFuture::join);

      assertThat(laterCommitCount).hasValueGreaterThanOrEqualTo(100);
    }
  }

  private void runConcurrently(Consumer<Transaction> body) {
    try (var secondClient = TidemarkClient.connect(cluster.getConfig())) {
      List<CompletableFuture<CommitResult>> results = new ArrayList<>();
      for (int index = 0; index < TRANSACTION_COUNT; index++) {
        results.add(
            (index % 2 == 0 ? cluster.getClient() : secondClient)
                .runTransactionAsync(body.andThen(_ -> attemptCount.incrementAndGet())));
      }
      assertThat(results)
          .map(CompletableFuture::join)
          .hasOnlyElementsOfType(CommitResult.Committed.class);
    }
  }

  private static void incrementCounter(Transaction transaction, Key key) {
    int value = transaction.get(key).map(HotKeyTest::parseCounter).orElse(0);
    transaction.put(key, ByteString.copyFromUtf8(Integer.toString(value + 1)));
  }

  private static int readCounter(Key key) {
    return parseCounter(cluster.getClient().openSnapshot().get(key).orElseThrow());
  }

  private static int parseCounter(ByteString value) {
    return Integer.parseInt(value.toStringUtf8());
  }
}

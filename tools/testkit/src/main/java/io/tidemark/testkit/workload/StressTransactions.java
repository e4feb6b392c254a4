package io.tidemark.testkit.workload;

import io.tidemark.api.TidemarkException;
import io.tidemark.client.CommitResult;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.Transaction;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.testkit.history.Posting;
import io.tidemark.testkit.history.TransactionRecord;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * The loops of {@link StressOptions}. They share accounts that ordinary payments do not use, so
 * they sometimes conflict with each other.
 *
 * @param failureListener receives the cause for each long or bulk transaction that does not commit
 */
record StressTransactions(
    ClusterConfig config,
    TidemarkClient client,
    Schedule schedule,
    Consumer<TransactionRecord> history,
    Consumer<String> failureListener) {
  private static final int BULK_WRITE_COUNT = 10_000;

  void startLoops(StressOptions options, OpenLoopExecutor executor, SplittableRandom random) {
    Duration longDuration = options.longTransactionDuration();
    if (longDuration != null) {
      SplittableRandom loopRandom = random.split();
      executor.tryStartTask(() -> runLongTransactions(longDuration, loopRandom));
    }
    Duration orphanInterval = options.orphanInterval();
    if (orphanInterval != null) {
      SplittableRandom loopRandom = random.split();
      executor.tryStartTask(() -> runOrphanedTransactions(orphanInterval, loopRandom));
    }
    Duration bulkInterval = options.bulkInterval();
    if (bulkInterval != null) {
      SplittableRandom loopRandom = random.split();
      executor.tryStartTask(() -> runBulkTransactions(bulkInterval, loopRandom));
    }
  }

  private void runLongTransactions(Duration duration, RandomGenerator random)
      throws InterruptedException {
    while (schedule.sleepFor(Duration.ZERO)) {
      reportFailure(
          "long",
          createPayment(2, random)
              .attemptCommit(
                  client,
                  client::beginTransaction,
                  transaction -> commitAfterDelay(transaction, duration),
                  history));
    }
  }

  private void runOrphanedTransactions(Duration interval, RandomGenerator random)
      throws InterruptedException {
    while (schedule.sleepFor(interval)) {
      try (var orphanClient = TidemarkClient.connect(config)) {
        createPayment(2, random)
            .attemptCommit(
                orphanClient,
                orphanClient::beginTransaction,
                StressTransactions::abandonLocks,
                history);
      }
    }
  }

  private void runBulkTransactions(Duration interval, RandomGenerator random)
      throws InterruptedException {
    while (schedule.sleepFor(interval)) {
      reportFailure(
          "bulk",
          createPayment(BULK_WRITE_COUNT / Posting.WRITE_COUNT, random)
              .attemptCommit(client, client::beginTransaction, Transaction::commit, history));
    }
  }

  private void reportFailure(String kind, CommitResult result) {
    switch (result) {
      case CommitResult.Committed _ -> {}
      case CommitResult.Aborted(TidemarkException cause) ->
          failureListener.accept("%s transaction aborted: %s".formatted(kind, cause.getMessage()));
      case CommitResult.Unknown(_, _, TidemarkException cause) ->
          failureListener.accept(
              "%s transaction has an unknown outcome: %s".formatted(kind, cause.getMessage()));
    }
  }

  private CommitResult commitAfterDelay(Transaction transaction, Duration delay) {
    try {
      transaction.prepare();
      schedule.sleepFor(delay);
    } catch (TidemarkException e) {
      return new CommitResult.Aborted(e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    return transaction.commit();
  }

  /** Leaves the transaction prepared, so that closing its client looks like a crash. */
  private static CommitResult abandonLocks(Transaction transaction) {
    try {
      transaction.prepare();
      return new CommitResult.Aborted(new TidemarkException("the client abandoned its locks"));
    } catch (TidemarkException e) {
      return new CommitResult.Aborted(e);
    }
  }

  private static Payment createPayment(int accountCount, RandomGenerator random) {
    return Payment.createRandom(
        AccountDistribution.chooseReservedAccounts(random, accountCount), random);
  }
}

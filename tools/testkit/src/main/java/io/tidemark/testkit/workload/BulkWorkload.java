package io.tidemark.testkit.workload;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.KeyRanges;
import io.tidemark.client.TidemarkClient;
import io.tidemark.runtime.concurrent.ConcurrentCalls;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.text.InputChecks;
import io.tidemark.testkit.history.LedgerKeys;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Fills the ledger as fast as the cluster commits, with payments among many accounts. The records
 * are those of the ledger workload, at a fraction of its CPU time for each. Thread-safe.
 */
public final class BulkWorkload {
  private static final int ACCOUNTS_PER_PAYMENT = 2000;
  private static final int CONCURRENT_PAYMENTS = 32;

  /** Selects about a million accounts, as 400,000 writes/s of the ledger workload do. */
  private static final int POSTINGS_PER_SECOND = 200_000;

  private final ClusterConfig config;
  private final AtomicLong remainingWrites;
  private final AtomicLong committedWrites = new AtomicLong();

  /** {@code writeCount} is rounded up to whole payments. */
  public BulkWorkload(ClusterConfig config, long writeCount) {
    InputChecks.checkPositive("write count", writeCount);
    this.config = config;
    this.remainingWrites = new AtomicLong(writeCount);
  }

  /**
   * Pays among the accounts in {@code ranges}. Returns when all writes have committed, or throws
   * the failure of a payment that has not.
   */
  public void runPayments(KeyRanges ranges) {
    List<Integer> accounts =
        Arrays.stream(new AccountDistribution(POSTINGS_PER_SECOND).listActiveAccounts())
            .filter(account -> ranges.contains(LedgerKeys.getBalanceKey(account)))
            .boxed()
            .toList();
    if (accounts.isEmpty()) {
      throw new InvalidInputException(
          "ranges %s contain no account; accounts are in %s".formatted(ranges, LedgerKeys.RANGE));
    }
    // Disjoint payments never conflict, and adjacent keys are the cheapest to read and write.
    List<Payment> payments =
        Lists.partition(accounts, ACCOUNTS_PER_PAYMENT).stream()
            .map(part -> new Payment(Ints.toArray(part), /* amount= */ 1))
            .toList();
    try (var client = TidemarkClient.connect(config)) {
      while (remainingWrites.get() > 0) {
        ConcurrentCalls.runAll(
            payments,
            CONCURRENT_PAYMENTS,
            payment -> {
              if (remainingWrites.getAndAdd(-payment.getWriteCount()) > 0) {
                commitPayment(client, payment);
              }
            });
      }
    }
  }

  public long getCommittedWrites() {
    return committedWrites.get();
  }

  private void commitPayment(TidemarkClient client, Payment payment) {
    payment.commitWithRetries(client, _ -> {}, () -> {}).checkCommitted();
    committedWrites.addAndGet(payment.getWriteCount());
  }
}

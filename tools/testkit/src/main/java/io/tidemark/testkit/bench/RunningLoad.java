package io.tidemark.testkit.bench;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Futures;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.testkit.history.HistoryWriter;
import io.tidemark.testkit.workload.ChurnOptions;
import io.tidemark.testkit.workload.ChurnResult;
import io.tidemark.testkit.workload.ChurnWorkload;
import io.tidemark.testkit.workload.LedgerOptions;
import io.tidemark.testkit.workload.LedgerResult;
import io.tidemark.testkit.workload.LedgerWorkload;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Payments and churn on a harness's source cluster, in the background. Closing aborts both. */
public final class RunningLoad implements AutoCloseable {
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final LedgerWorkload ledger;
  private final Optional<ChurnWorkload> churn;
  private final Future<LedgerResult> ledgerResult;
  private final Future<ChurnResult> churnResult;

  /** Starts the load, and records it in the harness's history. */
  public RunningLoad(
      BackupHarness harness, LedgerOptions ledgerOptions, @Nullable ChurnOptions churnOptions)
      throws IOException {
    ClusterConfig config = harness.getSource().loadConfig();
    HistoryWriter history = harness.createHistory();
    ledger = new LedgerWorkload(config, ledgerOptions, history::appendRecord);
    churn = Optional.ofNullable(churnOptions).map(options -> new ChurnWorkload(config, options));
    ledgerResult =
        executor.submit(
            () -> {
              try (history) {
                return ledger.runPayments();
              }
            });
    churnResult =
        executor.submit(() -> churn.isEmpty() ? ChurnResult.NONE : churn.get().runChurn());
  }

  public long getCommittedCount() {
    return ledger.getCommittedCount();
  }

  /** Waits for the end of the payments, after which the history is complete. */
  public LedgerResult awaitLedger() {
    return requireNonNull(Futures.getUnchecked(ledgerResult));
  }

  public ChurnResult awaitChurn() {
    return requireNonNull(Futures.getUnchecked(churnResult));
  }

  /** Ends the arrivals early, and lets the operations in flight finish. */
  public void requestStop() {
    ledger.requestStop();
    churn.ifPresent(ChurnWorkload::requestStop);
  }

  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }
}

package io.tidemark.cli.kv;

import io.tidemark.api.TidemarkException;
import io.tidemark.client.CommitResult;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.Transaction;
import io.tidemark.client.TransactionAttempts;
import java.util.Optional;

/** Commits a line of {@code kv apply} after the earlier lines of its keys. */
final class LineCommitter {
  private LineCommitter() {}

  /** The arguments are those of {@link KeyOrderedExecutor.Task#runTask}. */
  static CommitResult commitLine(
      TidemarkClient client,
      TransactionLine line,
      CommitOrder order,
      Optional<CommitOrder> predecessor) {
    Optional<CommitResult> earlyResult =
        predecessor
            .filter(_ -> line.expectedValues().isEmpty())
            .flatMap(earlier -> attemptEarlyCommit(client, line, order, earlier))
            .filter(result -> !result.isRetryable());
    CommitResult result =
        earlyResult.orElseGet(
            () -> {
              predecessor.ifPresent(CommitOrder::awaitCompletion);
              return client.runTransaction(
                  transaction -> {
                    order.recordAttemptStart();
                    line.bufferWrites(transaction);
                    transaction.prepare();
                    order.recordCommitStart();
                  });
            });
    if (result instanceof CommitResult.Committed) {
      order.recordCommit();
    }
    return result;
  }

  /** Locks the keys while {@code predecessor} commits. Returns empty if no commit has been sent. */
  private static Optional<CommitResult> attemptEarlyCommit(
      TidemarkClient client, TransactionLine line, CommitOrder order, CommitOrder predecessor) {
    try (TransactionAttempts attempts = client.startAttempts();
        Transaction transaction = attempts.beginTransaction()) {
      line.bufferWrites(transaction);
      transaction.prepare();
      if (!predecessor.awaitFirstCommit()) {
        return Optional.empty();
      }
      order.recordCommitStart();
      return Optional.of(transaction.commit());
    } catch (TidemarkException _) {
      return Optional.empty(); // The regular attempts retry it or report it.
    }
  }
}

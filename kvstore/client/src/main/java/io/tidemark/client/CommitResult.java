package io.tidemark.client;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;

/** The outcome of {@link Transaction#commit}. */
public sealed interface CommitResult {
  /** Returns whether the transaction aborted because of a conflict or an outage. */
  default boolean isRetryable() {
    return this instanceof Aborted(TidemarkException cause)
        && (cause instanceof TransactionConflictException || cause instanceof UnavailableException);
  }

  /** Throws the cause unless the transaction is known to have committed. */
  default void checkCommitted() {
    switch (this) {
      case Committed _ -> {}
      case Aborted aborted -> throw aborted.cause();
      case Unknown unknown -> throw unknown.cause();
    }
  }

  /** Every write is durable, and visible at and after {@code commitTs}. */
  record Committed(long commitTs) implements CommitResult {}

  /** No write is or will become visible. The work can be repeated in a new transaction. */
  record Aborted(TidemarkException cause) implements CommitResult {}

  /**
   * The commit request was sent but not answered. The transaction commits at or above {@code
   * minCommitTs}, or not at all. A read at that timestamp therefore proves nothing, and repeating
   * the work can apply it twice. Pass {@code transaction} to {@link TidemarkClient#resolveOutcome}.
   */
  record Unknown(TransactionId transaction, long minCommitTs, TidemarkException cause)
      implements CommitResult {}
}

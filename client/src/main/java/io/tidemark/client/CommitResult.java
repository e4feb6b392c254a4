package io.tidemark.client;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import java.util.OptionalLong;

/** The outcome of {@link Transaction#commit}. */
public sealed interface CommitResult {
  /** Returns the only timestamp at which the transaction can have committed, if there is one. */
  default OptionalLong findCommitTs() {
    return switch (this) {
      case Committed(long commitTs) -> OptionalLong.of(commitTs);
      case Unknown(long commitTs, _) -> OptionalLong.of(commitTs);
      case Aborted _ -> OptionalLong.empty();
    };
  }

  /** Returns whether the transaction aborted because of a conflict or an outage. */
  default boolean isRetryable() {
    return this instanceof Aborted(TidemarkException cause)
        && (cause instanceof TransactionConflictException || cause instanceof UnavailableException);
  }

  /** Every write is durable, and visible at and after {@code commitTs}. */
  record Committed(long commitTs) implements CommitResult {}

  /** No write is or will become visible. The work can be repeated in a new transaction. */
  record Aborted(TidemarkException cause) implements CommitResult {}

  /**
   * The commit request was sent but not answered. The transaction commits at {@code commitTs} or
   * not at all, so repeating its work can apply it twice.
   */
  record Unknown(long commitTs, TidemarkException cause) implements CommitResult {}
}

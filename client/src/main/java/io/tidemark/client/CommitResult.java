package io.tidemark.client;

import io.tidemark.api.TidemarkException;

/** The outcome of {@code Transaction.commit}. */
public sealed interface CommitResult {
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

package io.tidemark.testkit.history;

import io.tidemark.client.CommitResult;

/** What a client learned about a transaction that it tried to commit. */
public enum Outcome {
  COMMITTED,
  /** The transaction has not committed and never will. */
  ABORTED,
  /** The transaction commits at or above its recorded commit timestamp, or not at all. */
  UNKNOWN;

  public static Outcome of(CommitResult result) {
    return switch (result) {
      case CommitResult.Committed _ -> COMMITTED;
      case CommitResult.Aborted _ -> ABORTED;
      case CommitResult.Unknown _ -> UNKNOWN;
    };
  }
}

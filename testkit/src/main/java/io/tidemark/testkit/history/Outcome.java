package io.tidemark.testkit.history;

/** What a client learned about a transaction that it tried to commit. */
public enum Outcome {
  COMMITTED,
  /** The transaction has not committed and never will. */
  ABORTED,
  /** The transaction commits at its recorded commit timestamp or not at all. */
  UNKNOWN
}

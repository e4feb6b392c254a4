package io.tidemark.testkit.checker;

/** The properties that the checker holds a recording to. */
public enum Guarantee {
  /** Every write at or below a published checkpoint is in storage, from the publish onwards. */
  DURABLE_CHECKPOINT,
  /**
   * The backup holds only committed writes, and reading it at any time yields that time's state.
   */
  EXACT_RESTORE,
  /** The checkpoint of an incarnation never decreases. */
  MONOTONIC_CHECKPOINT,
  /** Storage accepts a publish only from the owner whose claim landed last. */
  FENCED_PUBLISH,
  /** Nothing is published after a removal or during a pause, or below the task's start time. */
  FINAL_LIFECYCLE,
  /** Lag returns to normal, unaided, after each fault. */
  BOUNDED_LAG,
  /** The store keeps every acknowledged commit, and every read sees the commits before it. */
  DURABLE_COMMIT,
  /** A read of the store sees all writes of a rollback or none. */
  ATOMIC_ROLLBACK,
  /** A standby shows the source's state at a time that never falls, also after its promotion. */
  EXACT_STANDBY,
  /** Timestamps are unique and follow real-time order. */
  INCREASING_TIMESTAMPS
}

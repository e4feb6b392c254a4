package io.tidemark.archive.checkpoint;

/** Why a {@link Transition} is illegal. */
public enum RejectionReason {
  /** The object belongs to another incarnation. */
  WRONG_INCARNATION,
  /** The object belongs to another cluster, whose epochs are not comparable. */
  WRONG_CLUSTER,
  /** An owner with a higher epoch has claimed the object. */
  DEPOSED,
  /** The owner has not claimed the object. */
  NOT_CLAIMED,
  /** The object has gone back to before a version that the caller has seen. */
  REVERTED,
  /** The lifecycle state does not permit the transition. */
  ILLEGAL_STATE,
  /** The timestamp to publish is below the task's start time. */
  BEFORE_START
}

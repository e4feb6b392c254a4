package io.tidemark.archive.checkpoint;

/** What to do about a {@link Transition}, given one version of the checkpoint. */
public sealed interface TransitionPlan {
  /** Write {@code next}, on condition that storage still holds the version that was examined. */
  record Write(Checkpoint next) implements TransitionPlan {}

  /** The checkpoint already reflects the transition, or a later one of its kind. */
  record AlreadyApplied() implements TransitionPlan {}

  /** The transition is illegal, and nothing may be written. */
  record Reject(RejectionReason reason) implements TransitionPlan {}
}

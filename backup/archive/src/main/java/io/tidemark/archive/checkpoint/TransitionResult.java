package io.tidemark.archive.checkpoint;

/** The outcome of {@link CheckpointStore#applyTransition}. */
public sealed interface TransitionResult {
  /** Storage has held {@code checkpoint}, which reflects the transition. */
  record Applied(Checkpoint checkpoint) implements TransitionResult {}

  /** The transition is illegal for {@code checkpoint}, the latest version known to be stored. */
  record Rejected(RejectionReason reason, Checkpoint checkpoint) implements TransitionResult {}

  /** The transition was not seen to land, and may still land later. */
  record Unknown(Exception cause) implements TransitionResult {}
}

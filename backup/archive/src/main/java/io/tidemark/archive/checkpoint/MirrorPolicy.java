package io.tidemark.archive.checkpoint;

/** What a writer of the checkpoint does with its {@link CheckpointMirror}. */
public enum MirrorPolicy {
  /** Updates an intact mirror, and creates none. Every writer but the owner does this. */
  PRESERVE,
  /** Creates or replaces the mirror, as a synchronous one. For storage that ignores a condition. */
  MAINTAIN,
  /** Empties an intact mirror, and then sends no request for it. */
  RETIRE
}

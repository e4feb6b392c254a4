package io.tidemark.archive.checkpoint;

import java.util.Locale;

/** The lifecycle state of an incarnation, as recorded in backup storage. */
public enum CheckpointState {
  /** The only state in which a publish is accepted. */
  RUNNING,
  PAUSED,
  /** The log can no longer be completed. What was published stays restorable. */
  FAILED,
  /** Terminal. What was published stays restorable. */
  REMOVED;

  boolean canChangeTo(CheckpointState next) {
    return switch (this) {
      case RUNNING, PAUSED -> true;
      case FAILED -> next == FAILED || next == REMOVED;
      case REMOVED -> false;
    };
  }

  /** Returns the name that the stored object uses. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}

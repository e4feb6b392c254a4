package io.tidemark.restore.read;

import java.util.OptionalLong;

/** The time that an operator asks to restore or export. */
public sealed interface RecoveryTarget {
  /**
   * Exactly {@code timestamp}.
   *
   * @param isWallTime whether the operator named a time of the clock, not a timestamp of the backup
   */
  record At(long timestamp, boolean isWallTime) implements RecoveryTarget {
    public At(long timestamp) {
      this(timestamp, /* isWallTime= */ false);
    }
  }

  /** The published checkpoint. */
  record Latest() implements RecoveryTarget {}

  /** The latest time up to the checkpoint and {@code limitTs} that the intact objects prove. */
  record LatestProvable(long limitTs) implements RecoveryTarget {
    public LatestProvable() {
      this(Long.MAX_VALUE);
    }
  }

  /** Returns the target with which a command resumes after it has chosen {@code restoredTs}. */
  default RecoveryTarget pinTimestamp(long restoredTs) {
    return this instanceof LatestProvable ? new LatestProvable(restoredTs) : new At(restoredTs);
  }

  /** Returns the timestamp if it does not depend on the backup. */
  default OptionalLong findTimestamp() {
    return this instanceof At at ? OptionalLong.of(at.timestamp()) : OptionalLong.empty();
  }
}

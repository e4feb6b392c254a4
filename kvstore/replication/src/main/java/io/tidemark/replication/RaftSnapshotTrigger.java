package io.tidemark.replication;

import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;

/** Decides from the size of the applied log when a snapshot is due. Used by the apply thread. */
final class RaftSnapshotTrigger {
  /** The replay cost of an entry apart from its data. It makes an idle group truncate its log. */
  private static final int ENTRY_OVERHEAD_BYTES = 1024;

  /**
   * How far the log may outgrow its threshold while a follower catches up. Without this, a follower
   * whose download outlasts two snapshots would find the log truncated, and start over forever.
   */
  private static final int MAX_DEFERRAL_FACTOR = 64;

  private final long meanThresholdBytes;
  private final BooleanSupplier hasLaggingFollower;
  private long thresholdBytes;
  private long logBytes;
  private volatile boolean isSaving;

  RaftSnapshotTrigger(long meanThresholdBytes, BooleanSupplier hasLaggingFollower) {
    this.meanThresholdBytes = meanThresholdBytes;
    this.hasLaggingFollower = hasLaggingFollower;
    startInterval();
  }

  /** Counts an applied entry, and returns whether to save a snapshot now. */
  boolean recordEntry(int byteCount) {
    logBytes += byteCount + ENTRY_OVERHEAD_BYTES;
    boolean isDue =
        !isSaving
            && logBytes >= thresholdBytes
            && (logBytes / MAX_DEFERRAL_FACTOR >= thresholdBytes
                || !hasLaggingFollower.getAsBoolean());
    if (isDue) {
      isSaving = true;
      startInterval();
    }
    return isDue;
  }

  /** Allows the next snapshot, whether or not this one succeeded. Any thread may call it. */
  void finishSnapshot() {
    isSaving = false;
  }

  /** Draws a random threshold, so that equally loaded replicas do not all flush at once. */
  private void startInterval() {
    logBytes = 0;
    thresholdBytes =
        (long) (meanThresholdBytes * ThreadLocalRandom.current().nextDouble(0.75, 1.25));
  }
}

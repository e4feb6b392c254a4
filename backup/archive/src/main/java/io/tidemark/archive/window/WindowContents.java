package io.tidemark.archive.window;

import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.archive.proto.Window;
import java.time.Duration;
import java.util.Optional;

/** The parts of a window that a coordinator writes too. */
public final class WindowContents {
  /** The {@code retention_millis} of a backup that keeps everything. */
  public static final long UNLIMITED_MILLIS = Long.MAX_VALUE;

  private WindowContents() {}

  /** Returns the window before any maintenance: the base snapshot and the segments. */
  public static Window createInitialWindow(long startTs, String baseManifestName) {
    return Window.newBuilder()
        .setEarliestTs(startTs)
        .addSnapshots(
            SnapshotEntry.newBuilder().setSnapshotTs(startTs).setManifestName(baseManifestName))
        .build();
  }

  /**
   * Returns the earliest restorable time, which is not before the last page of the first snapshot.
   */
  public static long getEarliestTs(Window window) {
    return window.getSnapshotsCount() == 0
        ? window.getEarliestTs()
        : Math.max(
            window.getEarliestTs(),
            BackupLayout.parseRestorableTs(window.getSnapshots(0).getManifestName()));
  }

  /** Records {@code retention}, which is empty to keep everything. */
  public static Window setRetention(Window window, Optional<Duration> retention) {
    return window.toBuilder().setRetentionMillis(toMillis(retention)).build();
  }

  public static long toMillis(Optional<Duration> retention) {
    return retention.map(Duration::toMillis).orElse(UNLIMITED_MILLIS);
  }

  public static Optional<Duration> toRetention(long millis) {
    return millis == UNLIMITED_MILLIS ? Optional.empty() : Optional.of(Duration.ofMillis(millis));
  }
}

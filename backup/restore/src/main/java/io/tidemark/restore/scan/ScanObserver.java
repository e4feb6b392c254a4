package io.tidemark.restore.scan;

/** Receives the progress of a {@link BackupScan}, on the thread that runs it. */
public interface ScanObserver {
  ScanObserver NONE = new ScanObserver() {};

  /** Reports that {@code scannedFiles} of the snapshot's {@code totalFiles} have been read. */
  default void onSnapshotProgress(long scannedFiles, long totalFiles) {}

  /** Reports that the log has been read and proven up to {@code provenTs}. */
  default void onLogProgress(long provenTs) {}
}

package io.tidemark.archive.window;

import io.tidemark.runtime.text.JsonTimestamp;

/**
 * How far a verification has read a backup. It stays valid whatever maintenance does to the window.
 *
 * @param snapshotTs the time of the newest snapshot that is verified
 * @param verifiedTs the time up to which a snapshot and the log after it are verified
 * @param currentStep identifies the snapshot or log that is partly verified, or is empty
 * @param fileCount the number of leading files of {@code currentStep} that need not be read again
 */
public record VerificationPosition(
    @JsonTimestamp long snapshotTs,
    @JsonTimestamp long verifiedTs,
    String currentStep,
    long fileCount) {
  public static final VerificationPosition START = new VerificationPosition(0, 0, "", 0);

  public long countFinishedFiles(String step) {
    return step.equals(currentStep) ? fileCount : 0;
  }

  public VerificationPosition finishFiles(String step, long newFileCount) {
    return new VerificationPosition(snapshotTs, verifiedTs, step, newFileCount);
  }

  public VerificationPosition finishSnapshot(long newSnapshotTs) {
    return new VerificationPosition(newSnapshotTs, Math.max(verifiedTs, newSnapshotTs), "", 0);
  }

  public VerificationPosition finishLog(long untilTs) {
    return new VerificationPosition(snapshotTs, Math.max(verifiedTs, untilTs), "", 0);
  }
}

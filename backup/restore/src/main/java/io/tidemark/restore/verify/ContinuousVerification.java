package io.tidemark.restore.verify;

import com.google.common.base.Stopwatch;
import io.tidemark.archive.window.StoredVerification;
import io.tidemark.archive.window.VerificationPosition;
import io.tidemark.catalog.Backup;
import io.tidemark.restore.scan.ScanTotals;
import io.tidemark.restore.sort.SortResources;
import java.time.Duration;
import java.time.Instant;

/**
 * One run of a compactor's verification. It reads each snapshot and compacted log once, and checks
 * periodically that all of them still exist. Its work therefore follows what compaction writes.
 */
public final class ContinuousVerification {
  private static final Duration SAVE_INTERVAL = Duration.ofSeconds(10);

  private final Backup backup;
  private final SortResources resources;
  private final Instant now;
  private final StoredVerification stored;
  private final Stopwatch sinceSave = Stopwatch.createStarted();
  private StoredVerification.State savedState;
  private StoredVerification.State state;

  public ContinuousVerification(Backup backup, Instant now) {
    this.backup = backup;
    // Compaction keeps most of the heap and the cores.
    SortResources available = SortResources.forProcess();
    resources =
        new SortResources(
            available.temporaryDirectory(),
            available.memoryBytes() / 4,
            Math.ceilDiv(available.threadCount(), 4));
    this.now = now;
    stored = new StoredVerification(backup.store(), backup.layout());
    state =
        stored.readState().orElse(new StoredVerification.State(VerificationPosition.START, now));
    savedState = state;
  }

  /** Reads the new objects, and then checks the structure if {@code structureInterval} is over. */
  public void verifyBackup(Duration structureInterval) {
    // Compaction itself reads and proves the segments.
    long toTs = Math.max(backup.getCompactedTs(), backup.getEarliestTs());
    VerificationRequest request = VerificationRequest.FULL.withToTs(toTs);
    try {
      if (!VerificationStep.planSteps(backup, backup.getEarliestTs(), toTs, state.position())
          .isEmpty()) {
        new BackupVerifier(request, resources)
            .verifyBackup(backup, state.position(), ScanTotals.EMPTY, this::recordProgress);
      }
      if (Duration.between(state.structureCheckedAt(), now).abs().compareTo(structureInterval)
          >= 0) {
        new BackupVerifier(request.withDepth(VerificationRequest.Depth.STRUCTURE), resources)
            .verifyBackup(backup);
        state = new StoredVerification.State(state.position(), now);
      }
    } finally {
      if (!Thread.currentThread().isInterrupted()) {
        saveState();
      }
    }
  }

  private void recordProgress(VerificationProgress progress) {
    state = new StoredVerification.State(progress.position(), state.structureCheckedAt());
    if (sinceSave.elapsed().compareTo(SAVE_INTERVAL) >= 0) {
      saveState();
    }
  }

  private void saveState() {
    if (!state.equals(savedState)) {
      stored.writeState(state);
      savedState = state;
      sinceSave.reset().start();
    }
  }
}

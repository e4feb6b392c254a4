package io.tidemark.compactor;

import static java.util.Objects.requireNonNull;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.TidemarkException;
import io.tidemark.archive.window.DamageReports;
import io.tidemark.catalog.Backup;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Supplier;

/** The steps that a compactor repeats. One that meets damage fails until the damage is gone. */
enum MaintenanceStep {
  LOG,
  SNAPSHOT,
  /** Of segments. */
  DELETION,
  DIRECTORY_DELETION,
  THINNING,
  VERIFICATION,
  INVENTORY;

  private static final String ENCRYPTED_MESSAGE =
      "the compactor's log and 'tidemark backup verify' name the object";

  /**
   * Opens a backup and runs this step on it, and records in {@code reports} if either meets damage.
   */
  Backup runAndReport(
      MaintenanceSchedule schedule,
      Supplier<Backup> opener,
      DamageReports reports,
      boolean isEncrypted) {
    // The verified time must not advance while the latest time cannot be restored.
    if (this == VERIFICATION && reports.hasReport(INVENTORY.getStepName())) {
      return opener.get();
    }
    String stepName = getStepName();
    Backup result;
    try {
      Backup backup = opener.get();
      result =
          switch (this) {
            case LOG -> runLogStep(schedule, backup);
            case SNAPSHOT -> schedule.runSnapshotStep(backup);
            case DELETION -> schedule.runSegmentDeletionStep(backup);
            case DIRECTORY_DELETION -> schedule.runDirectoryDeletionStep(backup);
            case VERIFICATION -> schedule.runVerificationStep(backup);
            case INVENTORY -> schedule.maintainer().getInventoryCheck().checkLatestTime(backup);
            case THINNING -> schedule.runSnapshotPruningStep(backup);
          };
    } catch (DamagedBackupException e) {
      try {
        // The report is not encrypted, and the message can quote keys.
        reports.updateReport(
            stepName,
            Optional.of(isEncrypted ? ENCRYPTED_MESSAGE : requireNonNull(e.getMessage())));
      } catch (TidemarkException reportFailure) {
        e.addSuppressed(reportFailure);
      }
      throw e;
    }
    reports.updateReport(stepName, Optional.empty());
    return result;
  }

  private String getStepName() {
    return name().toLowerCase(Locale.ROOT);
  }

  private static Backup runLogStep(MaintenanceSchedule schedule, Backup backup) {
    // Also recorded first, so that the gauges rise while steps fail.
    CompactorMetrics.recordBacklog(backup);
    Backup current = schedule.runLogStep(backup);
    CompactorMetrics.recordBacklog(current);
    return current;
  }
}

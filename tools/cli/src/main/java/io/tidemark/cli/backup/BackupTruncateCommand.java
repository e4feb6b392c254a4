package io.tidemark.cli.backup;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.audit.AuditLog;
import io.tidemark.catalog.Backup;
import io.tidemark.cli.option.TimestampConverter;
import io.tidemark.compactor.BackupMaintainer;
import io.tidemark.compactor.BackupMaintainer.TruncationPlan;
import io.tidemark.runtime.text.JsonTimestamp;
import io.tidemark.storage.ObjectStore;
import java.time.Duration;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code backup truncate}. */
@Command(
    name = "truncate",
    description =
        "Permanently discard the restorable times before a time. Without --yes, only print what would happen.",
    footer = {
      "  tidemark backup truncate --storage s3://backups/prod --task payments --before -40d",
      "  tidemark backup truncate --storage s3://backups/prod --task payments --before -40d --yes"
    })
final class BackupTruncateCommand extends MaintenanceCommand {
  private record DryRunResult(
      String incarnation,
      boolean dryRun,
      @JsonTimestamp long earliestTs,
      @JsonTimestamp long newEarliestTs,
      boolean buildsSnapshot,
      int retiredSnapshotCount,
      @JsonTimestamp long retiredUntilTs) {}

  @Option(
      names = "--before",
      required = true,
      paramLabel = "TS",
      converter = TimestampConverter.class,
      description =
          "The earliest time to keep: "
              + TimestampConverter.FORMATS
              + ". It must be older than the task's retention.")
  private long beforeTs;

  @Option(names = "--yes", description = "Truncate. This cannot be undone.")
  private boolean isConfirmed;

  @Option(
      names = "--retention",
      paramLabel = "DURATION",
      description =
          "The retention to obey, or 0s for none. Required if the keyset authenticates none, as in a backup that was moved. It never shortens a stored one.")
  private Optional<Duration> assumedRetention = Optional.empty();

  @Override
  protected void execute() {
    try (ObjectStore store = backupOptions.openStore()) {
      // The time never selects the incarnation: a typo in it must not truncate a different one.
      Backup backup = backupOptions.openOnlyBackup(store);
      BackupMaintainer maintainer = maintenanceOptions.createMaintainer();
      TruncationPlan plan = maintainer.planTruncation(backup, beforeTs, assumedRetention);
      if (isConfirmed) {
        runMaintenance(maintainer, backup, current -> truncateBackup(maintainer, current, plan));
      } else {
        printPlan(backup, plan);
      }
    }
  }

  private Backup truncateBackup(BackupMaintainer maintainer, Backup backup, TruncationPlan plan) {
    var auditLog = new AuditLog(backup.store(), backup.layout());
    // Recorded first, because a command that is killed may already have taken effect.
    auditLog.recordLocalCommand(
        "backup truncate", "raising the earliest time to " + Timestamps.format(plan.earliestTs()));
    try {
      return maintainer.truncateWindow(backup, beforeTs, assumedRetention);
    } catch (InvalidInputException e) {
      auditLog.recordLocalCommand("backup truncate", "refused: " + e.getMessage());
      throw e;
    }
  }

  private void printPlan(Backup backup, TruncationPlan plan) {
    printResult(
        new DryRunResult(
            backup.layout().incarnation().value(),
            /* dryRun= */ true,
            backup.getEarliestTs(),
            plan.earliestTs(),
            plan.buildsSnapshot(),
            plan.retiredSnapshotCount(),
            plan.retiredUntilTs()),
        """
        Dry run; add --yes to truncate.
        Incarnation:          %s
        Earliest time now:    %s
        Earliest time after:  %s%s
        Snapshots to delete:  %d
        Log to delete up to:  %s"""
            .formatted(
                backup.layout().incarnation(),
                Timestamps.format(backup.getEarliestTs()),
                Timestamps.format(plan.earliestTs()),
                plan.buildsSnapshot() ? ", from a new snapshot" : "",
                plan.retiredSnapshotCount(),
                Timestamps.format(plan.retiredUntilTs())));
  }
}

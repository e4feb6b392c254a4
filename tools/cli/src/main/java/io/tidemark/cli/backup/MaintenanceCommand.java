package io.tidemark.cli.backup;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.Timestamps;
import io.tidemark.catalog.Backup;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.compactor.BackupMaintainer;
import java.util.function.UnaryOperator;
import picocli.CommandLine.Mixin;

/** A command that changes a backup, and that says what has changed if it fails. */
abstract class MaintenanceCommand extends BaseCommand {
  @Mixin BackupOptions backupOptions;
  @Mixin MaintenanceOptions maintenanceOptions;

  /** Applies {@code operation}, collects garbage and prints the result. */
  final void runMaintenance(
      BackupMaintainer maintainer, Backup backup, UnaryOperator<Backup> operation) {
    // Without this right the command would change the window, and only then fail.
    BackupMaintainer.checkDeleteAccess(backup);
    MaintenanceResult result;
    try {
      result = MaintenanceResult.collectGarbage(maintainer, operation.apply(backup));
    } catch (RuntimeException e) {
      printProgress(describeChanges(backup));
      throw e;
    }
    printResult(result, result.formatText());
  }

  private static String describeChanges(Backup before) {
    Backup after;
    try {
      after = Backup.open(before.store(), before.layout(), before.encryption());
    } catch (TidemarkException _) {
      return "The command failed and may have changed the backup; see 'tidemark backup describe'.";
    }
    if (after.getEarliestTs() != before.getEarliestTs()) {
      return "The command failed after the earliest restorable time had risen from %s to %s. The compactor will delete the earlier history."
          .formatted(
              Timestamps.format(before.getEarliestTs()), Timestamps.format(after.getEarliestTs()));
    }
    return "The command failed, and every time from %s is still in the window. The log is compacted up to %s; snapshot count: %d."
        .formatted(
            Timestamps.format(after.getEarliestTs()),
            Timestamps.format(after.getCompactedTs()),
            after.window().getSnapshotsCount());
  }
}

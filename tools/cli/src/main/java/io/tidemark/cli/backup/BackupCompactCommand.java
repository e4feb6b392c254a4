package io.tidemark.cli.backup;

import io.tidemark.api.Timestamps;
import io.tidemark.catalog.Backup;
import io.tidemark.compactor.BackupMaintainer;
import io.tidemark.compactor.LockExtender;
import io.tidemark.storage.ObjectStore;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code backup compact}. */
@Command(
    name = "compact",
    description =
        "Rewrite the log up to the checkpoint as a few large files, and delete replaced and orphaned objects. Every restorable time stays restorable.",
    footer = {
      "  tidemark backup compact --storage s3://backups/prod --task payments",
      "  tidemark backup compact --storage file:///backups --task payments --snapshot --grace-period 0s"
    })
final class BackupCompactCommand extends MaintenanceCommand {
  @Option(
      names = "--snapshot",
      description =
          "Also build a snapshot at the checkpoint, so that later restores replay less of the log.")
  private boolean buildsSnapshot;

  @Option(
      names = "--images",
      description =
          "Also store the newest snapshot as files that the store ingests directly, so that a restore of a time soon after it needs less CPU time.")
  private boolean buildsImages;

  @Override
  protected void execute() {
    try (ObjectStore store = backupOptions.openStore()) {
      Backup backup = backupOptions.openBackup(store);
      BackupMaintainer maintainer = maintenanceOptions.createMaintainer();
      runMaintenance(maintainer, backup, current -> compactBackup(maintainer, current));
      new LockExtender(Optional.empty())
          .extendLocks(store, backupOptions.getStorageUrl(), backupOptions.getTask());
    }
  }

  private Backup compactBackup(BackupMaintainer maintainer, Backup backup) {
    printProgress("Compacting the log after " + Timestamps.format(backup.getCompactedTs()));
    Backup compacted = maintainer.compactLog(backup);
    if (buildsSnapshot) {
      printProgress("Building a snapshot at " + Timestamps.format(compacted.getCompactedTs()));
      compacted = maintainer.addSnapshot(compacted);
    }
    if (buildsImages) {
      printProgress("Building the images of the newest snapshot");
      maintenanceOptions.createImageBuilder().buildImages(compacted);
    }
    return compacted;
  }
}

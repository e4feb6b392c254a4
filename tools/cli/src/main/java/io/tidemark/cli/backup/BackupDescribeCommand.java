package io.tidemark.cli.backup;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.catalog.BackupCatalog;
import io.tidemark.catalog.BackupLocation;
import io.tidemark.catalog.BackupSummary;
import io.tidemark.catalog.BackupUsage;
import io.tidemark.catalog.Usage;
import io.tidemark.catalog.WindowRepair;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.command.TextTable;
import io.tidemark.storage.ObjectStore;
import java.util.Map;
import java.util.OptionalLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code backup describe}. */
@Command(
    name = "describe",
    description = "Show the restorable window of a backup, and its size by kind of object.",
    footer = "  tidemark backup describe --storage s3://backups/prod --task payments")
final class BackupDescribeCommand extends BaseCommand {
  private record Description(
      @JsonUnwrapped BackupSummary summary, boolean encrypted, Map<String, Usage> directories) {}

  @Mixin private BackupOptions backupOptions;

  @Override
  protected void execute() {
    try (ObjectStore store = backupOptions.openStore()) {
      var catalog = new BackupCatalog(store);
      BackupLocation location = backupOptions.selectLocation(store, OptionalLong.empty());
      BackupLayout layout = location.layout();
      BackupSummary summary = catalog.summarizeBackup(layout);
      if (summary.damage() != null) {
        throw new DamagedBackupException(summary.damage());
      }
      if (summary.checkpointTs() != null
          && !WindowRepair.checkWindow(store, layout, Encryption.load(location.keysetFile()))) {
        printProgress(
            "Warning: %s is lost, or the first compaction has not finished. Pass --encryption-keyset to check it."
                .formatted(layout.getWindowName()));
      }
      TaskDescriptor task = catalog.readCheckpoint(layout).task();
      Map<String, Usage> directories = BackupUsage.measureUsage(store, layout).directories();
      var table = new TextTable("Task:", summary.task());
      table.addRow("Incarnation:", summary.incarnation());
      table.addRow("State:", summary.describeState());
      table.addRow("Encrypted:", task.encrypted() ? "yes" : "no");
      table.addRow("Restorable:", summary.describeWindow());
      directories.forEach(
          (name, usage) ->
              table.addRow(
                  name + "/",
                  "%,d objects, %,d bytes".formatted(usage.objectCount(), usage.storedBytes())));
      printResult(new Description(summary, task.encrypted(), directories), table.toString());
    }
  }
}

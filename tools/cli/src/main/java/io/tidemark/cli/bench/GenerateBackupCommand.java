package io.tidemark.cli.bench;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.TaskName;
import io.tidemark.catalog.BackupCatalog;
import io.tidemark.cli.backup.StorageOption;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.runtime.text.JsonTimestamp;
import io.tidemark.storage.ObjectStore;
import io.tidemark.testkit.restore.LedgerBackupGenerator;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code bench generate-backup}. */
@Command(
    name = "generate-backup",
    description =
        "Write, without a cluster, the backup that the ledger workload would produce: a large input for 'bench restore'.",
    footer = {
      "  tidemark bench generate-backup --storage file:///data/bench --task ledger \\",
      "      --nodes 300 --regions 600000 --rate 400000 --duration 250s"
    })
final class GenerateBackupCommand extends BaseCommand {
  private record Result(
      String incarnation, @JsonTimestamp long checkpointTs, long recordCount, String checksum) {}

  @Mixin private StorageOption storage;

  @Option(
      names = "--task",
      required = true,
      paramLabel = "NAME",
      description = "A task name that the storage does not have yet.")
  private TaskName task;

  @Option(
      names = "--duration",
      required = true,
      paramLabel = "DURATION",
      description = "The simulated time.")
  private Duration duration;

  @ArgGroup(exclusive = false)
  private @Nullable SnapshotPartsOptions snapshot;

  @Mixin private GeneratorOptions generatorOptions;

  @Override
  protected void execute() {
    LedgerBackupGenerator generator = generatorOptions.createGenerator(duration);
    try (ObjectStore store = storage.openStore()) {
      // Otherwise a later restore of that task could select the synthetic incarnation.
      if (snapshot == null && !new BackupCatalog(store).listIncarnations(task).isEmpty()) {
        throw new InvalidInputException(
            "storage already has a backup of task '%s'".formatted(task));
      }
      LedgerBackupGenerator.Result backup =
          snapshot == null
              ? generator.generateBackup(store, task)
              : generator.generateBackup(store, snapshot.toSnapshot(task));
      printResult(
          new Result(
              backup.layout().incarnation().value(),
              backup.checkpointTs(),
              backup.recordCount(),
              backup.checksum().toString()),
          "Wrote %,d records.%nChecksum: %s".formatted(backup.recordCount(), backup.checksum()));
    }
  }
}

package io.tidemark.cli.bench;

import io.tidemark.api.StateChecksum;
import io.tidemark.api.TaskName;
import io.tidemark.cli.backup.StorageOption;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.storage.ObjectStore;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code bench generate-snapshot}. */
@Command(
    name = "generate-snapshot",
    description = {
      "Write one part of a large snapshot, so that many machines can share the work.",
      "Afterward, 'bench generate-backup' with the same --start-ts and --parts completes the backup."
    },
    footer = {
      "  tidemark bench generate-snapshot --storage s3://backups/bench --task ledger \\",
      "      --start-ts 2027-01-08T02:00:00Z --keys 4800000000 --parts 160 --part 0"
    })
final class GenerateSnapshotCommand extends BaseCommand {
  private record Result(long recordCount, String checksum) {}

  @Mixin private StorageOption storage;

  @ArgGroup(exclusive = false, multiplicity = "1")
  private SnapshotPartsOptions snapshot;

  @Option(
      names = "--task",
      required = true,
      paramLabel = "NAME",
      description = "A task name that no real backup has.")
  private TaskName task;

  @Option(
      names = "--keys",
      required = true,
      paramLabel = "N",
      description = "The keys of all parts together. Each has 209 bytes with its value.")
  private long keyCount;

  @Option(
      names = "--part",
      required = true,
      paramLabel = "INDEX",
      description = "The part to write, counted from 0.")
  private int partIndex;

  @Override
  protected void execute() {
    try (ObjectStore store = storage.openStore()) {
      StateChecksum checksum = snapshot.toSnapshot(task).writePart(store, partIndex, keyCount);
      printResult(
          new Result(checksum.keyCount(), checksum.toString()),
          "Wrote %,d records.".formatted(checksum.keyCount()));
    }
  }
}

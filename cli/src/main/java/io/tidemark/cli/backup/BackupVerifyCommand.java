package io.tidemark.cli.backup;

import io.tidemark.api.Timestamps;
import io.tidemark.archive.storage.ObjectStore;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.option.TimestampConverter;
import io.tidemark.restore.catalog.Backup;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.scan.ScanTotals;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.runtime.text.JsonTimestamp;
import java.util.Optional;
import java.util.OptionalLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code backup verify}. */
@Command(
    name = "verify",
    description =
        "Read a backup and check its checksums, continuity and coverage. Exit status 3 means damage.",
    footer = {
      "  tidemark backup verify --storage s3://backups/prod --task payments",
      "  tidemark backup verify --storage s3://backups/prod --task payments --from -1d"
    })
final class BackupVerifyCommand extends BaseCommand {
  private record Result(
      String incarnation,
      @JsonTimestamp long fromTs,
      @JsonTimestamp long toTs,
      long objectCount,
      long recordCount,
      long logicalBytes) {}

  @Mixin private BackupOptions backupOptions;

  @Option(
      names = "--from",
      paramLabel = "TS",
      converter = TimestampConverter.class,
      description =
          "The first time to verify: " + TimestampConverter.FORMATS + ". Default: the earliest.")
  private Optional<Long> requestedFromTs = Optional.empty();

  @Option(
      names = "--to",
      paramLabel = "TS",
      converter = TimestampConverter.class,
      description = "The last time to verify. Default: the checkpoint.")
  private Optional<Long> requestedToTs = Optional.empty();

  @Override
  protected void execute() {
    try (ObjectStore store = backupOptions.openStore()) {
      Backup backup =
          backupOptions.openBackup(
              store, toOptionalLong(requestedFromTs), toOptionalLong(requestedToTs));
      String incarnation = backup.layout().incarnation().value();
      long toTs = requestedToTs.orElse(backup.getCheckpointTs());
      var reader = new BackupReader(backup, SortResources.forProcess());
      BackupReader.VerifiedInterval verified =
          requestedFromTs.isPresent()
              ? reader.verifyInterval(requestedFromTs.get(), toTs)
              : reader.verifyWindow(toTs);
      long fromTs = verified.fromTs();
      ScanTotals totals = verified.totals();
      printResult(
          new Result(
              incarnation,
              fromTs,
              toTs,
              totals.objectCount(),
              totals.recordCount(),
              totals.logicalBytes()),
          "Every time from %s to %s is restorable from incarnation %s: verified %,d records in %,d objects."
              .formatted(
                  Timestamps.format(fromTs),
                  Timestamps.format(toTs),
                  incarnation,
                  totals.recordCount(),
                  totals.objectCount()));
    }
  }

  private static OptionalLong toOptionalLong(Optional<Long> timestamp) {
    return timestamp.map(OptionalLong::of).orElseGet(OptionalLong::empty);
  }
}

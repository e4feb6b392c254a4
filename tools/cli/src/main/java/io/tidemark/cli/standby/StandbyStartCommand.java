package io.tidemark.cli.standby;

import io.tidemark.api.Timestamps;
import io.tidemark.api.restore.StandbyStore;
import io.tidemark.cli.backup.BackupOptions;
import io.tidemark.cli.option.RangeOptions;
import io.tidemark.registry.standby.StandbyRecord;
import io.tidemark.registry.standby.StandbySpec;
import io.tidemark.restore.standby.StandbyDriver;
import io.tidemark.runtime.text.JsonTimestamp;
import io.tidemark.storage.ObjectStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code standby start}. */
@Command(
    name = "start",
    description = {
      "Fill a cluster's empty ranges from a backup, and then apply that backup continuously.",
      "The cluster's nodes read the storage with their own AWS configuration, and the keyset at the same path. Nothing connects to the source."
    },
    footer = {
      "  tidemark standby start --storage s3://backups/prod --task payments --cluster standby.toml",
      "  tidemark standby start --storage s3://backups/prod --task payments --cluster late.toml --delay 1h",
      "  tidemark standby start --storage s3://backups/prod --task payments --cluster old.toml \\",
      "      --rewind --save-changes lost-writes.jsonl"
    })
final class StandbyStartCommand extends StandbyClusterCommand {
  private record Result(
      String task,
      String incarnation,
      @JsonTimestamp long seedTs,
      StandbyStore.@Nullable RewindKind rewind,
      @Nullable Long savedCount) {}

  @Mixin private BackupOptions backupOptions;
  @Mixin private RangeOptions rangeOptions;

  @Option(
      names = "--delay",
      paramLabel = "DURATION",
      description =
          "Stay this far behind the clock, so that a mistake can be left out. Default: 0.")
  private Duration delay = Duration.ZERO;

  @Option(
      names = "--rewind",
      description =
          "Failback: the cluster is the former source. It keeps its data, and discards the writes that its successor lacks.")
  private boolean isRewind;

  @Option(
      names = "--save-changes",
      paramLabel = "FILE",
      description =
          "With --rewind, a new file that first receives those writes, in the format of 'backup changes'.")
  private @Nullable Path savedFile;

  @Override
  void checkOptions() {
    if (isRewind != (savedFile != null)) {
      throw createUsageError("--rewind and --save-changes FILE need each other");
    }
    if (isRewind && rangeOptions.isSpecified()) {
      throw createUsageError(
          "--rewind takes all of the task's ranges, so it excludes --range and --prefix");
    }
    if (backupOptions.hasAsOfTime()) {
      throw createUsageError("a standby follows the current backup, so it excludes --as-of");
    }
  }

  @Override
  void executeWithDriver(StandbyDriver driver) {
    SavedChanges changes =
        savedFile == null ? null : new SavedChanges(savedFile, rangeOptions.getEncoding());
    StandbyRecord record;
    try (ObjectStore store = backupOptions.openStore()) {
      record =
          driver.startStandby(
              store,
              backupOptions.selectLocation(store, OptionalLong.empty()),
              rangeOptions.getRanges(),
              delay,
              changes);
    }
    StandbySpec spec = record.spec();
    recordCommand(record, "standby start", "started a standby");
    StandbySpec.Rewind rewind = spec.rewind();
    Long savedCount = changes == null ? null : changes.getSavedCount();
    if (rewind != null) {
      printProgress(describeRewind(rewind, savedCount));
    }
    printResult(
        new Result(
            spec.task().value(),
            record.incarnation().value(),
            spec.seedTs(),
            rewind == null ? null : rewind.kind(),
            savedCount),
        "Started a standby of incarnation %s. It serves reads once it has the state at %s; see 'tidemark standby status'."
            .formatted(record.incarnation(), Timestamps.format(spec.seedTs())));
  }

  private static String describeRewind(StandbySpec.Rewind rewind, @Nullable Long savedCount) {
    if (savedCount == null) {
      return "An earlier command has saved the changes to %s.".formatted(rewind.savedFile());
    }
    return (rewind.kind() == StandbyStore.RewindKind.RESEED
            ? "The cluster lacks the history from the promoted time, so it is seeded again. Saved its %,d values that differ from the backup to %s, without commit times."
            : "Saved the %,d writes after the promoted time to %s.")
        .formatted(savedCount, rewind.savedFile());
  }
}

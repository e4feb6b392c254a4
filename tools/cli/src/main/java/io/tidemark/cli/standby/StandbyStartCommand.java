package io.tidemark.cli.standby;

import io.tidemark.api.Timestamps;
import io.tidemark.cli.backup.BackupOptions;
import io.tidemark.cli.option.RangeOptions;
import io.tidemark.registry.standby.StandbyRecord;
import io.tidemark.registry.standby.StandbySpec;
import io.tidemark.restore.standby.StandbyDriver;
import io.tidemark.runtime.text.JsonTimestamp;
import io.tidemark.storage.ObjectStore;
import java.time.Duration;
import java.util.OptionalLong;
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
      "  tidemark standby start --storage s3://backups/prod --task payments --cluster late.toml --delay 1h"
    })
final class StandbyStartCommand extends StandbyClusterCommand {
  private record Result(String task, String incarnation, @JsonTimestamp long seedTs) {}

  @Mixin private BackupOptions backupOptions;
  @Mixin private RangeOptions rangeOptions;

  @Option(
      names = "--delay",
      paramLabel = "DURATION",
      description =
          "Stay this far behind the clock, so that a mistake can be left out. Default: 0.")
  private Duration delay = Duration.ZERO;

  @Override
  void checkOptions() {
    if (backupOptions.hasAsOfTime()) {
      throw createUsageError("a standby follows the current backup, so it excludes --as-of");
    }
  }

  @Override
  void executeWithDriver(StandbyDriver driver) {
    StandbyRecord record;
    try (ObjectStore store = backupOptions.openStore()) {
      record =
          driver.startStandby(
              store,
              backupOptions.selectLocation(store, OptionalLong.empty()),
              rangeOptions.getRanges(),
              delay);
    }
    StandbySpec spec = record.spec();
    recordCommand(record, "standby start", "started a standby");
    printResult(
        new Result(spec.task().value(), record.incarnation().value(), spec.seedTs()),
        "Started a standby of incarnation %s. It serves reads once it has restored the state at %s; see 'tidemark standby status'."
            .formatted(record.incarnation(), Timestamps.format(spec.seedTs())));
  }
}

package io.tidemark.cli.backup;

import io.tidemark.restore.maintenance.BackupMaintainer;
import io.tidemark.runtime.config.MaintenanceConfig;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Optional;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of the commands that change a backup. */
final class MaintenanceOptions {
  @Mixin private TemporaryDirectoryOption temporaryDirectory;

  @Option(
      names = "--grace-period",
      paramLabel = "DURATION",
      description =
          "Delete a replaced object only after this long, so that running restores can finish. Default: 1h.")
  private Optional<Duration> gracePeriod = Optional.empty();

  BackupMaintainer createMaintainer() {
    MaintenanceConfig defaults = MaintenanceConfig.loadDefaults();
    var config =
        new MaintenanceConfig(
            defaults.compactionInterval(),
            defaults.snapshotInterval(),
            gracePeriod.orElse(defaults.gracePeriod()));
    return new BackupMaintainer(config, temporaryDirectory.getResources(), InstantSource.system());
  }
}

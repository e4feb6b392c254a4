package io.tidemark.cli.backup;

import io.tidemark.restore.maintenance.BackupMaintainer;
import io.tidemark.runtime.config.MaintenanceConfig;
import java.time.Duration;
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
    MaintenanceConfig config = gracePeriod.map(defaults::withGracePeriod).orElse(defaults);
    return new BackupMaintainer(config, temporaryDirectory.getResources());
  }
}

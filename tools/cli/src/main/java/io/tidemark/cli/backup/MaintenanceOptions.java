package io.tidemark.cli.backup;

import io.tidemark.compactor.BackupCopier;
import io.tidemark.compactor.BackupMaintainer;
import io.tidemark.compactor.ImageBuilder;
import io.tidemark.compactor.MaintenanceSchedule;
import io.tidemark.runtime.config.MaintenanceConfig;
import io.tidemark.storage.ObjectStore;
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
    return new BackupMaintainer(createConfig(), temporaryDirectory.getResources());
  }

  BackupCopier createCopier(ObjectStore destination, Optional<Duration> retention) {
    return new BackupCopier(
        destination,
        retention,
        new MaintenanceSchedule(createMaintainer(), createConfig(), InstantSource.system()),
        temporaryDirectory.getResources());
  }

  private MaintenanceConfig createConfig() {
    MaintenanceConfig defaults = MaintenanceConfig.loadDefaults();
    return gracePeriod.map(defaults::withGracePeriod).orElse(defaults);
  }

  ImageBuilder createImageBuilder() {
    return new ImageBuilder(temporaryDirectory.getResources());
  }
}

package io.tidemark.cli.standby;

import io.tidemark.archive.BackupLayout;
import io.tidemark.cli.backup.StorageOption;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.registry.standby.StandbyRecord;
import io.tidemark.restore.standby.StandbyDriver;
import io.tidemark.runtime.config.ClusterConfig;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** A command on the standby of one cluster. */
abstract class StandbyClusterCommand extends BaseCommand {
  @Option(
      names = "--cluster",
      required = true,
      paramLabel = "FILE",
      description = "The standby cluster's configuration. Never taken from the environment.")
  private Path configFile;

  abstract void executeWithDriver(StandbyDriver driver);

  /** Throws a usage error before the command connects. */
  void checkOptions() {}

  @Override
  protected final void execute() {
    checkOptions();
    try (var driver = new StandbyDriver(ClusterConfig.load(configFile))) {
      executeWithDriver(driver);
    }
  }

  /** Writes an audit entry of the followed incarnation, if the credentials allow it. */
  final void recordCommand(StandbyRecord record, String command, String outcome) {
    StorageOption.recordCommand(
        record.spec().storageUrl(),
        new BackupLayout(record.spec().task(), record.incarnation()),
        command,
        outcome + " in " + configFile);
  }
}

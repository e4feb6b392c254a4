package io.tidemark.cli.cluster;

import static java.util.Objects.requireNonNullElse;

import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.command.TextTable;
import io.tidemark.launcher.ClusterStatus;
import io.tidemark.launcher.ClusterStatus.ProcessStatus;
import io.tidemark.launcher.LocalCluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code cluster status}. */
@Command(
    name = "status",
    description = {
      "List the processes of a cluster directory.",
      "With --json, the output includes the credentials of the cluster's own object store."
    },
    footer = "  tidemark cluster status --directory ./cluster")
final class ClusterStatusCommand extends BaseCommand {
  @Mixin private DirectoryOption directoryOption;

  @Override
  protected void execute() {
    ClusterStatus status = LocalCluster.open(directoryOption.getDirectory()).getStatus();
    var table = new TextTable("NAME", "ROLE", "PID", "ADDRESS", "HTTP ADDRESS");
    for (ProcessStatus process : status.processes()) {
      table.addRow(
          process.name(),
          process.role(),
          requireNonNullElse(process.pid(), "stopped"),
          process.address(),
          process.httpAddress());
    }
    printResult(
        status,
        "Configuration: %s%nStorage: %s%n%n%s"
            .formatted(status.configPath(), status.storageUrl(), table));
  }
}

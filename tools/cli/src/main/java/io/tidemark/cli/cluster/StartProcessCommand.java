package io.tidemark.cli.cluster;

import io.tidemark.cli.command.BaseCommand;
import io.tidemark.launcher.ClusterStatus.ProcessStatus;
import io.tidemark.launcher.LocalCluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code cluster start-process}. */
@Command(
    name = "start-process",
    description = "Start one stopped process on whatever is left in its data directory.",
    footer = "  tidemark cluster start-process node-2 --directory ./cluster")
final class StartProcessCommand extends BaseCommand {
  @Parameters(
      paramLabel = "NAME",
      description = "A stopped process, as listed by 'cluster status'.")
  private String processName;

  @Mixin private DirectoryOption directoryOption;

  @Override
  protected void execute() {
    LocalCluster cluster = LocalCluster.open(directoryOption.getDirectory());
    cluster.startProcess(processName);
    cluster.detachProcesses();
    ProcessStatus status = cluster.getProcessStatus(processName);
    printResult(status, "Started %s with PID %d.".formatted(processName, status.pid()));
  }
}

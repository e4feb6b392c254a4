package io.tidemark.cli.cluster;

import io.tidemark.cli.command.BaseCommand;
import io.tidemark.launcher.LocalCluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code cluster stop-process}. */
@Command(
    name = "stop-process",
    description = "Stop one process with SIGTERM, so that it hands off its work first.",
    footer = "  tidemark cluster stop-process node-2 --directory ./cluster")
final class StopProcessCommand extends BaseCommand {
  @Parameters(paramLabel = "NAME", description = "A process, as listed by 'cluster status'.")
  private String processName;

  @Mixin private DirectoryOption directoryOption;

  @Override
  protected void execute() {
    LocalCluster cluster = LocalCluster.open(directoryOption.getDirectory());
    cluster.stopProcess(processName);
    printResult(cluster.getProcessStatus(processName), "Stopped %s.".formatted(processName));
  }
}

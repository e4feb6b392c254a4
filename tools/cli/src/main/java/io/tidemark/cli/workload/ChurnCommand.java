package io.tidemark.cli.workload;

import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.command.ShutdownGuard;
import io.tidemark.cli.option.ClusterOption;
import io.tidemark.testkit.workload.ChurnOptions;
import io.tidemark.testkit.workload.ChurnResult;
import io.tidemark.testkit.workload.ChurnWorkload;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code workload churn}. */
@Command(
    name = "churn",
    description = {
      "Split, merge and move regions, and transfer group leaders.",
      "Half of the region operations hit recently written regions. A fifth of the groups change"
          + " leader each minute. Prints the counts of completed operations."
    },
    footer = "  tidemark workload churn --per-minute 6000 --duration 5m")
final class ChurnCommand extends BaseCommand {
  @Mixin private ClusterOption cluster;

  @Option(
      names = "--per-minute",
      required = true,
      paramLabel = "N",
      description = "Splits, merges and moves per minute, in equal shares.")
  private int operationsPerMinute;

  @Option(
      names = "--duration",
      required = true,
      paramLabel = "DURATION",
      description = "How long to run.")
  private Duration duration;

  @Mixin private SeedOption seed;

  @Override
  protected void execute() throws InterruptedException {
    var options = new ChurnOptions(operationsPerMinute, duration, seed.getSeed());
    var workload = new ChurnWorkload(cluster.loadConfig(), options);
    try (var shutdown = new ShutdownGuard()) {
      shutdown.setStopAction(workload::requestStop);
      ChurnResult result = workload.runChurn();
      printResult(result, result.formatSummary());
    }
  }
}

package io.tidemark.cli.bench;

import io.tidemark.api.TidemarkException;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.workload.SeedOption;
import io.tidemark.testkit.bench.advancer.AdvancerBenchmark;
import io.tidemark.testkit.bench.advancer.AdvancerOptions;
import io.tidemark.testkit.bench.advancer.AdvancerResult;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code bench advancer}. */
@Command(
    name = "advancer",
    description = {
      "Measure the CPU, heap and failover time of a coordinator.",
      "Synthetic nodes feed a real coordinator process over gRPC, with adjacent regions on different nodes. Exits with status 1 unless every stored checkpoint is exactly the expected one."
    },
    footer = {
      "  tidemark bench advancer",
      "  tidemark bench advancer --nodes 3000 --regions 6000000 --churn-per-minute 60000"
    })
final class AdvancerCommand extends BaseCommand {

  private static final double DEFAULT_RATE_PER_NODE = 400_000.0 / 300;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "Synthetic nodes, each with one stream. Default: ${DEFAULT-VALUE}.")
  private int nodeCount = 300;

  @Option(
      names = "--regions",
      paramLabel = "R",
      description = "Regions. Default: ${DEFAULT-VALUE}.")
  private int regionCount = 600_000;

  @Option(
      names = "--rate",
      paramLabel = "WRITES_PER_S",
      description =
          "The modeled write rate. Each write locks a random region for 20 ms, and every second write adds a dependency on a random group. Default: 1333 for each node.")
  private @Nullable Long rate;

  @Option(
      names = "--churn-per-minute",
      paramLabel = "N",
      description =
          "Splits, merges and moves; 0 also disables leader transfers. Default: ${DEFAULT-VALUE}.")
  private int churnPerMinute = 6000;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      description = "The length of the measured period. Default: 30s.")
  private Duration duration = Duration.ofSeconds(30);

  @Option(
      names = "--flush-interval",
      paramLabel = "DURATION",
      description = "How often each node reports, at most 2s. Default: 160ms.")
  private Duration flushInterval = Duration.ofMillis(160);

  @Option(
      names = "--per-region-reports",
      description = "List every region in every report, instead of sending deltas.")
  private boolean perRegionReports;

  @Option(
      names = "--slow-node-delay",
      paramLabel = "DURATION",
      description = "Delay the last node's report in each flush. Default: 0s.")
  private Duration slowNodeDelay = Duration.ZERO;

  @Option(
      names = "--coordinator-jvm-option",
      paramLabel = "OPTION",
      description = "An additional JVM option for the coordinators, such as -Xmx2g. Repeatable.")
  private List<String> jvmOptions = new ArrayList<>();

  @Mixin private SeedOption seed;
  @Mixin private WorkingDirectoryOption directory;

  @Override
  protected void execute() throws IOException, InterruptedException {
    long writesPerSecond = rate != null ? rate : Math.round(DEFAULT_RATE_PER_NODE * nodeCount);
    var options =
        new AdvancerOptions(
            nodeCount,
            regionCount,
            churnPerMinute,
            writesPerSecond,
            !perRegionReports,
            flushInterval,
            slowNodeDelay,
            duration,
            seed.getSeed(),
            jvmOptions);
    AdvancerResult result =
        directory.runInDirectory(
            path -> AdvancerBenchmark.runBenchmark(options, path, this::printProgress));
    printResult(result, result.formatSummary());
    if (!result.checkpointsExact()) {
      throw new TidemarkException(
          "a stored checkpoint differs from the minimum of the reports of %d regions on %d nodes (seed %d)"
              .formatted(regionCount, nodeCount, result.seed()));
    }
  }
}

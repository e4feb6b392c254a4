package io.tidemark.cli.bench;

import io.tidemark.api.TidemarkException;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.workload.SeedOption;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.runtime.text.InputChecks;
import io.tidemark.testkit.bench.rollback.RollbackBenchmark;
import java.io.IOException;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code bench rollback}. */
@Command(
    name = "rollback",
    description = {
      "Measure a rollback of one tenant, and its effect on the payments of other ranges and on the lag.",
      "Starts a cluster, and exits with status 1 unless it and its backup then have the tenant's earlier state."
    },
    footer = "  tidemark bench rollback --bytes 1000000000 --nodes 3 --rate 6000")
final class RollbackBenchmarkCommand extends BaseCommand {
  private static final long MIN_TENANT_BYTES = 1_000_000;
  private static final long MAX_TENANT_BYTES = 100_000_000_000L;

  @Option(
      names = "--bytes",
      paramLabel = "BYTES",
      description = "The size of the tenant, all of which changes. Default: ${DEFAULT-VALUE}.")
  private long tenantBytes = 100_000_000;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "Node processes. Default: ${DEFAULT-VALUE}.")
  private int nodeCount = 3;

  @Option(
      names = "--groups",
      paramLabel = "N",
      description = "The groups that hold the tenant. Default: one for each node.")
  private Optional<Integer> groupCount = Optional.empty();

  @Option(
      names = "--rate",
      paramLabel = "WRITES_PER_S",
      description = "The load on other ranges. Default: ${DEFAULT-VALUE}.")
  private int rate = 2000;

  @Mixin private WorkingDirectoryOption directory;
  @Mixin private SeedOption seed;

  @Override
  protected void execute() throws IOException, InterruptedException {
    InputChecks.checkRange("--bytes", tenantBytes, MIN_TENANT_BYTES, MAX_TENANT_BYTES);
    InputChecks.checkPositive("--rate", rate);
    InputChecks.checkPositive("--nodes", nodeCount);
    int tenantGroupCount = groupCount.orElse(nodeCount);
    InputChecks.checkRange("--groups", tenantGroupCount, 1, nodeCount);
    var benchmark =
        new RollbackBenchmark(
            new ClusterOptions().setNodeCount(nodeCount).setRegionCount(100 * nodeCount),
            tenantBytes,
            tenantGroupCount,
            rate,
            seed.getSeed(),
            this::printProgress);
    RollbackBenchmark.Result result = directory.runInDirectory(benchmark::runBenchmark);
    printResult(
        result,
        "Rolled back %,d keys in %.1f s.%nBefore: %s%nDuring: %s"
            .formatted(
                result.putCount(),
                result.elapsedSeconds(),
                formatPeriod(result.before()),
                formatPeriod(result.during())));
    if (!result.exact()) {
      throw new TidemarkException("the cluster or its backup lacks the tenant's earlier state");
    }
  }

  private static String formatPeriod(RollbackBenchmark.Period period) {
    return "commit latency p50 %.3f s, p99 %.3f s; lag p99 %.2f s, max %.2f s"
        .formatted(
            period.latencyP50Seconds(),
            period.latencyP99Seconds(),
            period.lagP99Seconds(),
            period.lagMaxSeconds());
  }
}

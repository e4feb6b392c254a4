package io.tidemark.cli.bench;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Comparators;
import io.tidemark.cli.option.ConfigSettingOption;
import io.tidemark.cli.workload.LedgerStressOptions;
import io.tidemark.cli.workload.SeedOption;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.runtime.text.InputChecks;
import io.tidemark.testkit.bench.lag.LagOptions;
import io.tidemark.testkit.workload.ChurnOptions;
import io.tidemark.testkit.workload.LedgerOptions;
import io.tidemark.testkit.workload.LoadProfile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of {@code bench lag} that describe its own cluster and load. */
final class LagBenchmarkOptions {
  private static final Duration DEFAULT_RAMP_UP = Duration.ofSeconds(30);
  private static final int MAX_CLIENT_COUNT = 100;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "Node processes. Default: ${DEFAULT-VALUE}.")
  private int nodeCount = 3;

  @Option(
      names = "--regions",
      paramLabel = "R",
      description = "Initial regions. Default: ${DEFAULT-VALUE}.")
  private int regionCount = 6000;

  @Option(
      names = "--rate",
      paramLabel = "WRITES_PER_S",
      description = "Offered load. Default: ${DEFAULT-VALUE}.")
  private int rate = 2000;

  @Option(
      names = "--clients",
      paramLabel = "N",
      description = "Client processes that share the load. Default: ${DEFAULT-VALUE}.")
  private int clientCount = 1;

  @Option(
      names = "--region-bytes",
      paramLabel = "BYTES",
      description = "Fill each region with this much data first. Default: ${DEFAULT-VALUE}.")
  private int regionBytes;

  @Option(
      names = "--churn-per-minute",
      paramLabel = "N",
      description =
          "Splits, merges and moves; 0 also disables leader transfers. Default: ${DEFAULT-VALUE}.")
  private int churnPerMinute = 600;

  @Option(
      names = "--ramp-up",
      paramLabel = "DURATION",
      description = "Unmeasured time in which the rate rises. Default: --duration, at most 30s.")
  private @Nullable Duration rampUp;

  @Option(
      names = "--flush-interval",
      paramLabel = "DURATION",
      description = "The task's flush interval. Default: that of 'task start'.")
  private @Nullable Duration flushInterval;

  @Option(
      names = "--cloud-storage",
      description = "Delay PUTs (median 100 ms, p99 500 ms) and fail 1%% of requests with 503.")
  private boolean cloudStorage;

  @Option(names = "--encrypt", description = "Encrypt the backup with a new keyset.")
  private boolean encrypted;

  @Option(names = "--tls", description = "Use mutual TLS between all Tidemark processes.")
  private boolean tls;

  @Option(
      names = "--node-jvm-option",
      paramLabel = "OPTION",
      description = "An additional JVM option for every node, such as a profiler. Repeatable.")
  private List<String> nodeJvmOptions = new ArrayList<>();

  @Mixin private LedgerStressOptions stress;
  @Mixin private ConfigSettingOption overrides;
  @Mixin private SeedOption seed;

  LagOptions buildOptions(Duration duration) {
    InputChecks.checkRange("client count", clientCount, 1, MAX_CLIENT_COUNT);
    InputChecks.checkRange("region bytes", regionBytes, 0, Integer.MAX_VALUE);
    ClusterOptions cluster =
        new ClusterOptions()
            .setNodeCount(nodeCount)
            .setRegionCount(regionCount)
            .setTls(tls)
            .addConfigOverrides(overrides.getOverrides());
    nodeJvmOptions.forEach(option -> cluster.addJvmOption(ProcessRole.NODE, option));
    var load =
        new LoadProfile(
            Math.ceilDiv(rate, clientCount),
            requireNonNullElse(rampUp, Comparators.min(duration, DEFAULT_RAMP_UP)),
            duration,
            stress.getStepFactor());
    return new LagOptions(
        cluster,
        new LedgerOptions(load, seed.getSeed(), clientCount, stress.getStressOptions()),
        (long) regionBytes * regionCount,
        churnPerMinute == 0
            ? null
            : new ChurnOptions(churnPerMinute, load.getTotalDuration(), seed.getSeed()),
        flushInterval,
        cloudStorage,
        encrypted);
  }
}

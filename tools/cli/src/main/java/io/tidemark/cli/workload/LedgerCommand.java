package io.tidemark.cli.workload;

import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.command.ShutdownGuard;
import io.tidemark.cli.option.ClusterOption;
import io.tidemark.cli.option.ConfigSettingOption;
import io.tidemark.runtime.concurrent.PeriodicTask;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.testkit.history.HistoryWriter;
import io.tidemark.testkit.workload.LedgerOptions;
import io.tidemark.testkit.workload.LedgerResult;
import io.tidemark.testkit.workload.LedgerWorkload;
import io.tidemark.testkit.workload.LoadProfile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code workload ledger}. */
@Command(
    name = "ledger",
    description = {
      "Run open-loop payments of 4 writes each on the keys under a/.",
      "On SIGINT or SIGTERM it finishes the payments in flight, so the history stays complete."
    },
    footer = {
      "  tidemark workload ledger --rate 2000 --duration 1m --history ledger.history",
      "  tidemark workload ledger --rate 40000 --processes 10 --ramp-up 1m --duration 5m"
    })
final class LedgerCommand extends BaseCommand {
  static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);

  @Mixin private ClusterOption cluster;

  @Option(
      names = "--rate",
      required = true,
      paramLabel = "WRITES_PER_S",
      description = "The writes per second that this process offers.")
  private int rate;

  @Option(
      names = "--duration",
      required = true,
      paramLabel = "DURATION",
      description = "How long to run after the ramp-up.")
  private Duration duration;

  @Option(
      names = "--ramp-up",
      paramLabel = "DURATION",
      description = "First raise the rate from zero over this time. Default: 0s.")
  private Duration rampUp = Duration.ZERO;

  @Option(
      names = "--history",
      paramLabel = "FILE",
      description = "Record every commit attempt in this new file, for 'workload checksum'.")
  private @Nullable Path historyFile;

  @Option(
      names = "--processes",
      paramLabel = "N",
      description =
          "How many processes run this load at once, each with its own seed. Default: ${DEFAULT-VALUE}.")
  private int processCount = 1;

  @Mixin private LedgerStressOptions stress;
  @Mixin private SeedOption seed;
  @Mixin private ConfigSettingOption overrides;

  @Override
  protected void execute() throws IOException, InterruptedException {
    ClusterConfig config = cluster.loadConfig().withOverrides(overrides.getOverrides());
    var load = new LoadProfile(rate, rampUp, duration, stress.getStepFactor());
    var options = new LedgerOptions(load, seed.getSeed(), processCount, stress.getStressOptions());
    try (var shutdown = new ShutdownGuard();
        var history = historyFile == null ? null : new HistoryWriter(historyFile)) {
      var workload =
          new LedgerWorkload(config, options, history == null ? _ -> {} : history::appendRecord);
      shutdown.setStopAction(workload::requestStop);
      try (var _ =
          PeriodicTask.start(
              "progress", PROGRESS_INTERVAL, () -> printProgress(workload.describeProgress()))) {
        LedgerResult result = workload.runPayments();
        printResult(result, result.formatSummary());
      }
    }
  }
}

package io.tidemark.cli.bench;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.TaskName;
import io.tidemark.api.TidemarkException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.catalog.IncarnationSelector;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import io.tidemark.testkit.bench.lag.LagBenchmark;
import io.tidemark.testkit.bench.lag.LagOptions;
import io.tidemark.testkit.bench.lag.LagResult;
import io.tidemark.testkit.bench.lag.LagSample;
import io.tidemark.testkit.bench.lag.LagSampler;
import io.tidemark.testkit.bench.lag.LagSummary;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code bench lag}. */
@Command(
    name = "lag",
    description = {
      "Measure how far the stored checkpoint trails wall time.",
      "Runs a new cluster under payments and churn, destroys it, and compares the backup with the"
          + " clients' record at 10 random times, one of them through a restore. Exits with status"
          + " 1 if they differ or under 95%% of the writes or the churn completed. With --storage and --task, it"
          + " only samples an existing task."
    },
    footer = {
      "  tidemark bench lag --nodes 9 --regions 60000 --rate 20000 --churn-per-minute 6000 --duration 5m",
      "  tidemark bench lag --storage s3://backups/prod --task main --duration 5m --samples lag.csv"
    })
final class LagCommand extends BaseCommand {
  /** The options that select an existing task. */
  static final class ObservedTask {
    @Option(
        names = "--storage",
        required = true,
        paramLabel = "URL",
        description = "Start nothing, and sample a task in this storage.")
    private String storageUrl;

    @Option(names = "--task", required = true, paramLabel = "NAME", description = "That task.")
    private TaskName task;

    @Option(names = "--incarnation", paramLabel = "ID", description = "Its incarnation.")
    private @Nullable IncarnationId incarnation;
  }

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      description = "The length of the measured period. Default: 1m.")
  private Duration duration = Duration.ofMinutes(1);

  @Option(
      names = "--samples",
      paramLabel = "FILE",
      description = "Write the lag samples, one per 100 ms, to this CSV file.")
  private @Nullable Path samplesFile;

  @Mixin private LagBenchmarkOptions benchmarkOptions;
  @Mixin private WorkingDirectoryOption directory;

  @ArgGroup(exclusive = false)
  private @Nullable ObservedTask observedTask;

  @Override
  protected void execute() throws IOException, InterruptedException {
    LagOptions options = benchmarkOptions.buildOptions(duration);
    // Opened first, so that a bad path does not fail a finished run.
    try (Writer csv =
        samplesFile == null ? Writer.nullWriter() : Files.newBufferedWriter(samplesFile)) {
      if (observedTask == null) {
        runBenchmark(options, csv);
      } else {
        observeTask(observedTask, csv);
      }
    }
  }

  private void runBenchmark(LagOptions options, Writer csv)
      throws IOException, InterruptedException {
    var benchmark =
        new LagBenchmark(options, samples -> writeSamples(samples, csv), this::printProgress);
    LagResult result = directory.runInDirectory(benchmark::runBenchmark);
    printResult(result, result.formatSummary());
    if (!result.restoreExact()) {
      throw new TidemarkException(
          "the backup differs from the clients' record of %d committed transactions (seed %d)"
              .formatted(result.ledger().committedCount(), result.seed()));
    }
    if (!result.valid()) {
      throw new TidemarkException(
          "the run is invalid: under 95 percent of the writes or the churn completed (%.0f of %.0f writes/s; %d region operations failed)"
              .formatted(
                  result.ledger().committedWritesPerSecond(),
                  result.ledger().offeredWritesPerSecond(),
                  result.churn().failureCount()));
    }
  }

  private void observeTask(ObservedTask observed, Writer csv) throws InterruptedException {
    try (ObjectStore storage = ObjectStores.open(observed.storageUrl)) {
      BackupLayout layout =
          new IncarnationSelector(
                  storage,
                  observed.storageUrl,
                  observed.task,
                  Optional.ofNullable(observed.incarnation))
              .selectForTime(OptionalLong.empty());
      try (var sampler = LagSampler.open(storage, layout)) {
        List<LagSample> samples = sampler.collectSamples(duration);
        writeSamples(samples, csv);
        LagSummary summary = LagSummary.fromSamples(samples);
        printResult(summary, summary.formatSummary());
      }
    }
  }

  private static void writeSamples(List<LagSample> samples, Writer csv) {
    try {
      csv.write("unix_millis,checkpoint_ts,lag_seconds\n");
      for (LagSample sample : samples) {
        csv.write(
            "%d,%d,%s\n"
                .formatted(
                    sample.time().toEpochMilli(), sample.checkpointTs(), sample.getLagSeconds()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

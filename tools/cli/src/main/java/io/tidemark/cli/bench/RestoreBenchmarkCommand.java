package io.tidemark.cli.bench;

import com.google.common.collect.Comparators;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.TaskName;
import io.tidemark.api.TidemarkException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.catalog.BackupLocation;
import io.tidemark.catalog.IncarnationSelector;
import io.tidemark.cli.backup.RecoveryTargetConverter;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.option.RangeOptions;
import io.tidemark.cli.workload.SeedOption;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.restore.driver.RestoreRequest;
import io.tidemark.restore.read.RecoveryTarget;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import io.tidemark.testkit.bench.restore.RestoreBenchmark;
import io.tidemark.testkit.bench.restore.RestoreFigures;
import io.tidemark.testkit.workload.ChurnOptions;
import io.tidemark.testkit.workload.LedgerOptions;
import io.tidemark.testkit.workload.LoadProfile;
import io.tidemark.testkit.workload.StressOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code bench restore}. */
@Command(
    name = "restore",
    description = {
      "Measure the speed and CPU cost of a restore, with every process and replica counted.",
      "Backs up payments on a new cluster, destroys it, restores into another and compares that with the clients' record. With --storage and --task, it restores an existing backup instead. Below about 20 million records, JIT compilation dominates the CPU cost."
    },
    footer = {
      "  tidemark bench restore --nodes 4 --rate 50000 --duration 10m",
      "  tidemark bench restore --storage s3://backups/bench --task ledger --target-directory ./cluster"
    })
final class RestoreBenchmarkCommand extends BaseCommand {
  private static final Duration RAMP_UP = Duration.ofSeconds(15);

  /** The options that select an existing backup. */
  static final class ExistingBackup {
    @Option(
        names = "--storage",
        required = true,
        paramLabel = "URL",
        description = "Restore a backup from this storage.")
    private String storageUrl;

    @Option(names = "--task", required = true, paramLabel = "NAME", description = "Its task.")
    private TaskName task;

    @Option(
        names = "--to",
        paramLabel = "TS",
        converter = RecoveryTargetConverter.class,
        description = "The time to restore. Default: latest.")
    private RecoveryTarget target = new RecoveryTarget.Latest();

    @Option(
        names = "--expected-checksum",
        paramLabel = "HEX",
        description =
            "The source's checksum at that time. Default: compare the target with the restore's own checksum only.")
    private @Nullable String expectedChecksum;
  }

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "The nodes of the source and of the target. Default: ${DEFAULT-VALUE}.")
  private int nodeCount = 4;

  @Option(
      names = "--regions",
      paramLabel = "R",
      description = "The regions of the source. Default: ${DEFAULT-VALUE}.")
  private int regionCount = 1000;

  @Option(
      names = "--rate",
      paramLabel = "WRITES_PER_S",
      description = "The write rate of the source. Default: ${DEFAULT-VALUE}.")
  private int rate = 20_000;

  @Option(
      names = "--churn-per-minute",
      paramLabel = "N",
      description = "Splits, merges and moves in the source. Default: 0.")
  private int churnPerMinute;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      description = "How long the source writes at that rate. Default: 1m.")
  private Duration duration = Duration.ofMinutes(1);

  @Option(
      names = "--encryption-keyset",
      paramLabel = "FILE",
      description = "The keyset of the backup. Default: no encryption.")
  private @Nullable Path keysetFile;

  @Option(
      names = "--target-directory",
      paramLabel = "D",
      description =
          "Restore into this running, empty cluster of 'cluster up', which may span machines.")
  private @Nullable Path targetDirectory;

  @Mixin private RangeOptions rangeOptions;
  @Mixin private SeedOption seed;
  @Mixin private WorkingDirectoryOption directory;

  @ArgGroup(exclusive = false)
  private @Nullable ExistingBackup existingBackup;

  @Override
  protected void execute() throws IOException, InterruptedException {
    if (existingBackup == null && rangeOptions.isSpecified()) {
      throw createUsageError("--range and --prefix require --storage and --task");
    }
    keysetFile = keysetFile == null ? null : keysetFile.toAbsolutePath();
    var benchmark =
        new RestoreBenchmark(
            new ClusterOptions().setNodeCount(nodeCount), targetDirectory, this::printProgress);
    RestoreFigures figures =
        directory.runInDirectory(
            path ->
                existingBackup == null
                    ? restoreNewBackup(benchmark, path)
                    : restoreExistingBackup(benchmark, path, existingBackup));
    printResult(figures, figures.formatSummary());
    if (figures.hasMismatch()) {
      throw new TidemarkException(
          "the target's checksum %s differs from the expected state or from the restore's checksum"
              .formatted(figures.checksum()));
    }
  }

  private RestoreFigures restoreNewBackup(RestoreBenchmark benchmark, Path path)
      throws IOException, InterruptedException {
    var load =
        new LoadProfile(rate, Comparators.min(duration, RAMP_UP), duration, /* stepFactor= */ 1);
    return benchmark.runWithNewBackup(
        path,
        new ClusterOptions().setNodeCount(nodeCount).setRegionCount(regionCount),
        new LedgerOptions(load, seed.getSeed(), /* processCount= */ 1, StressOptions.NONE),
        churnPerMinute == 0
            ? null
            : new ChurnOptions(churnPerMinute, load.getTotalDuration(), seed.getSeed()),
        keysetFile);
  }

  private RestoreFigures restoreExistingBackup(
      RestoreBenchmark benchmark, Path path, ExistingBackup backup) throws InterruptedException {
    Predicate<StateChecksum> isExpected =
        backup.expectedChecksum == null
            ? _ -> true
            : StateChecksum.parse(backup.expectedChecksum)::equals;
    try (ObjectStore store = ObjectStores.open(backup.storageUrl)) {
      BackupLayout layout =
          new IncarnationSelector(store, backup.storageUrl, backup.task, Optional.empty())
              .selectForTime(backup.target.findTimestamp());
      var request =
          new RestoreRequest(
              new BackupLocation(backup.storageUrl, layout, keysetFile),
              backup.target,
              rangeOptions.getRanges());
      RestoreFigures figures = benchmark.runWithBackup(path, store, request, isExpected);
      return backup.expectedChecksum == null ? figures.withoutExpectation() : figures;
    }
  }
}

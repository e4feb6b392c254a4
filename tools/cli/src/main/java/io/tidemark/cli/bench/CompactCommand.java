package io.tidemark.cli.bench;

import io.tidemark.api.TidemarkException;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.runtime.text.InputChecks;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import io.tidemark.testkit.bench.compact.CompactionBenchmark;
import io.tidemark.testkit.restore.LedgerBackupGenerator;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code bench compact}. */
@Command(
    name = "compact",
    description = {
      "Measure compaction, garbage collection and a rolling snapshot.",
      "Writes the log of a simulated cluster, maintains it in this process, and exits with status 1 if its state changed."
    },
    footer = "  tidemark bench compact --nodes 300 --regions 600000 --rate 400000 --duration 1m")
final class CompactCommand extends BaseCommand {
  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      description = "The length of the log. Default: 20s.")
  private Duration duration = Duration.ofSeconds(20);

  @Option(
      names = "--compaction-interval",
      paramLabel = "DURATION",
      description = "The time that one compacted log covers. Default: 10m.")
  private Duration compactionInterval = Duration.ofMinutes(10);

  @Option(
      names = "--storage",
      paramLabel = "URL",
      description = "Where to write the temporary backup. Default: the working directory.")
  private Optional<String> storageUrl = Optional.empty();

  @Mixin private WorkingDirectoryOption directory;
  @Mixin private GeneratorOptions generatorOptions;

  @Override
  protected void execute() throws IOException, InterruptedException {
    InputChecks.checkPositive("--compaction-interval", compactionInterval);
    LedgerBackupGenerator generator = generatorOptions.createGenerator(duration);
    CompactionBenchmark.Result result =
        directory.runInDirectory(
            path -> {
              try (ObjectStore store = ObjectStores.open(storageUrl.orElse("file://" + path))) {
                return new CompactionBenchmark(
                        generator,
                        compactionInterval,
                        SortResources.forProcess(path),
                        this::printProgress)
                    .runBenchmark(store);
              }
            });
    printResult(
        result,
        """
        Compaction:         %,d records in %.1f s, %,d records/s
        Garbage collection: %,d objects to %,d in %.1f s
        Both in sequence:   %,d records/s
        Snapshot:           %.1f s, %,d bytes/s"""
            .formatted(
                result.recordCount(),
                result.compaction().elapsedSeconds(),
                result.compactedRecordsPerSecond(),
                result.initialObjectCount(),
                result.finalObjectCount(),
                result.garbageCollection().elapsedSeconds(),
                result.sustainedRecordsPerSecond(),
                result.snapshot().elapsedSeconds(),
                result.snapshotBytesPerSecond()));
    if (!result.restoreExact()) {
      throw new TidemarkException(
          "the compacted backup differs from the generated log of %d records (seed %d)"
              .formatted(result.recordCount(), generator.seed()));
    }
  }
}

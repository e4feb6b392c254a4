package io.tidemark.cli.backup;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.option.Encoding;
import io.tidemark.cli.option.RangeOptions;
import io.tidemark.cli.option.TimestampConverter;
import io.tidemark.restore.scan.StateSlices;
import io.tidemark.restore.sort.KeyDistribution;
import io.tidemark.storage.ObjectStore;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code backup split}. */
@Command(
    name = "split",
    description =
        "Print key ranges of about equal size, one on each line, to divide 'export' or 'backup verify' among machines with --range.",
    footer = "  tidemark backup split --storage s3://backups/prod --task payments --parts 16")
final class BackupSplitCommand extends BaseCommand {
  private record Part(String range, long estimatedBytes) {}

  private record Result(List<Part> parts) {}

  @Mixin private BackupOptions backupOptions;

  @Option(
      names = "--parts",
      required = true,
      paramLabel = "COUNT",
      description = "The number of ranges. A backup with few files gives fewer.")
  private int partCount;

  @Option(
      names = "--to",
      paramLabel = "TS",
      converter = TimestampConverter.class,
      description = "The time whose state to divide. Default: the checkpoint.")
  private Optional<Long> requestedTs = Optional.empty();

  @Mixin private RangeOptions rangeOptions;

  @Override
  protected void execute() {
    if (partCount < 2) {
      throw createUsageError("--parts must be at least 2: " + partCount);
    }
    KeyRanges ranges = rangeOptions.getRanges();
    KeyRange span = ranges.getSpan();
    if (ranges.ranges().size() > 1) {
      throw createUsageError("pass at most one --range or --prefix");
    }
    KeyDistribution distribution = readDistribution(ranges);
    List<KeyRange> parts =
        distribution.splitEvenly(span, partCount, rangeOptions::isPrintableBound);
    String hint =
        rangeOptions.getEncoding() == Encoding.UTF8
            ? "; if its keys are not text, use --encoding hex"
            : "";
    if (parts.size() == 1) {
      throw new InvalidInputException("the backup has too few files to divide" + hint);
    }
    if (parts.size() < partCount) {
      printProgress("The backup's files give only %d ranges%s".formatted(parts.size(), hint));
    }
    List<Part> result =
        parts.stream()
            .map(part -> new Part(rangeOptions.formatRange(part), distribution.estimateBytes(part)))
            .toList();
    printResult(
        new Result(result), result.stream().map(Part::range).collect(Collectors.joining("\n")));
  }

  private KeyDistribution readDistribution(KeyRanges ranges) {
    OptionalLong toTs = requestedTs.map(OptionalLong::of).orElseGet(OptionalLong::empty);
    try (ObjectStore store = backupOptions.openStore()) {
      return backupOptions
          .openBackup(store, toTs, toTs)
          .readWithCurrentWindow(
              backup -> {
                long timestamp = toTs.orElse(backup.getCheckpointTs());
                backup.checkTimestamp(timestamp);
                return StateSlices.estimateDistribution(
                    backup, timestamp, backup.selectRanges(ranges));
              });
    }
  }
}

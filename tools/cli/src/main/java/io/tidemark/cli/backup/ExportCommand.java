package io.tidemark.cli.backup;

import static java.util.Objects.requireNonNull;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.Timestamps;
import io.tidemark.api.source.LogicalState;
import io.tidemark.archive.format.Records;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.command.JsonLines;
import io.tidemark.cli.option.Encoding;
import io.tidemark.cli.option.RangeOptions;
import io.tidemark.restore.batch.LogicalPoint;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.read.RecoveryPoint;
import io.tidemark.restore.read.RecoveryTarget;
import io.tidemark.restore.read.StateStream;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.storage.ObjectStore;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code export}. */
@Command(
    name = "export",
    description = "Print the state of a backup at a time as JSON Lines, in key order.",
    footer = {
      "  tidemark export --storage s3://backups/prod --task payments --to latest > state.jsonl",
      "  tidemark export --storage file:///mnt/copy --task payments --to -1h --prefix account/"
    })
public final class ExportCommand extends BaseCommand {
  private record Page(JsonLines lines, StateChecksum checksum) {}

  @Mixin private BackupOptions backupOptions;

  @Option(
      names = "--to",
      required = true,
      paramLabel = "TS",
      converter = RecoveryTargetConverter.class,
      description = RecoveryTargetConverter.DESCRIPTION)
  private RecoveryTarget target;

  @Mixin private RangeOptions rangeOptions;
  @Mixin private NamespaceOption namespaceOption;
  @Mixin private TemporaryDirectoryOption temporaryDirectory;

  @Override
  protected void execute() {
    KeyRanges ranges = rangeOptions.getRanges();
    try (ObjectStore store = backupOptions.openStore()) {
      RecoveryPoint.readTarget(
          store,
          backupOptions.selectLocation(store, target.findTimestamp()),
          target,
          ranges,
          point -> {
            exportState(point);
            return point;
          });
    }
  }

  private void exportState(RecoveryPoint point) {
    Encoding encoding = rangeOptions.getEncoding();
    SortResources resources = temporaryDirectory.getResources();
    Optional<LogicalPoint<?>> logical =
        LogicalPoint.findPoint(point, target, namespaceOption.getNamespaces(), resources);
    if (logical.isEmpty() && !namespaceOption.getNamespaces().isEmpty()) {
      throw createUsageError(
          "--namespace needs a backup of MongoDB, and excludes --range and --prefix");
    }
    printProgress(
        "Exporting the state at %s from incarnation %s"
            .formatted(
                Timestamps.format(logical.map(LogicalPoint::point).orElse(point).timestamp()),
                point.backup().layout().incarnation()));
    var hasOutput = new AtomicBoolean();
    var checksum = new AtomicReference<>(StateChecksum.EMPTY);
    Function<byte[], Page> formatPage =
        rows -> new Page(JsonLines.ofPairs(rows, encoding), Records.computeChecksum(rows));
    Consumer<Page> printPage =
        page -> {
          hasOutput.set(true);
          printLines(page.lines());
          checksum.accumulateAndGet(page.checksum(), StateChecksum::plus);
        };
    try {
      if (logical.isPresent()) {
        LogicalState state = logical.get().state();
        logical
            .get()
            .exportPages(
                (rows, _) ->
                    rows.stream()
                        .map(row -> state.formatRow(row) + "\n")
                        .collect(Collectors.joining()),
                lines -> {
                  hasOutput.set(true);
                  getOut().write(lines);
                  checkOutput();
                });
        return;
      }
      if (target instanceof RecoveryTarget.LatestProvable) {
        // Damage lowers that time, which is possible only before any output.
        new BackupReader(point.backup(), resources)
            .exportPages(point.timestamp(), point.ranges(), formatPage, printPage);
      } else {
        var progress = new ProgressEstimate("Exported", this::printProgress);
        new StateStream<>(point, resources, formatPage, printPage)
            .exportState(progress::reportFraction);
      }
      StateChecksum total = requireNonNull(checksum.get());
      printProgress("Exported %,d keys. Checksum: %s".formatted(total.keyCount(), total));
    } catch (DamagedBackupException e) {
      // This type prevents a second read, which would append to the output.
      throw hasOutput.get() ? new DamagedBackupException(requireNonNull(e.getMessage())) : e;
    }
  }
}

package io.tidemark.cli.backup;

import static java.util.Objects.requireNonNull;

import io.tidemark.api.Key;
import io.tidemark.api.Timestamps;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.option.RangeOptions;
import io.tidemark.restore.read.RecoveryPoint;
import io.tidemark.restore.read.RecoveryTarget;
import io.tidemark.restore.rollback.PendingRollback;
import io.tidemark.restore.rollback.RollbackScope;
import io.tidemark.restore.rollback.RollbackSummary;
import io.tidemark.restore.rollback.StateDifference;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.text.JsonTimestamp;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rollback}. */
@Command(
    name = "rollback",
    description = {
      "Return key ranges of a live cluster to their state at a time, as one commit, while its tasks run.",
      "Without --yes it only previews. The ranges are read-only while it runs. Run the same command again to resume. If it dies, the cluster finishes or aborts it after about 30 s."
    },
    footer = {
      "  tidemark rollback --storage s3://backups/prod --task payments --cluster live.toml \\",
      "      --prefix tenant/42/ --to 2027-01-08T02:00:00Z --yes"
    })
public final class RollbackCommand extends BaseCommand {
  private record Preview(
      String incarnation,
      @JsonTimestamp long restoredTs,
      long putCount,
      long deleteCount,
      String checksum,
      @Nullable Long crossingTransactionCount) {}

  private record Result(
      String incarnation,
      @JsonTimestamp long restoredTs,
      long putCount,
      long deleteCount,
      String checksum,
      @JsonTimestamp long undoTs,
      @JsonTimestamp long commitTs) {}

  private record AbortResult(int abortedCount) {}

  @Mixin private BackupOptions backupOptions;

  @Option(
      names = "--cluster",
      required = true,
      paramLabel = "FILE",
      description = "The live cluster's configuration. Never taken from the environment.")
  private Path clusterConfig;

  @Option(
      names = "--to",
      paramLabel = "TS",
      converter = RecoveryTargetConverter.class,
      description = RecoveryTargetConverter.DESCRIPTION)
  private @Nullable RecoveryTarget target;

  @Mixin private RangeOptions rangeOptions;

  @Option(names = "--yes", description = "Apply the rollback.")
  private boolean confirmed;

  @Option(
      names = "--abort",
      description = "Drop the task's unfinished rollback, and make its ranges writable.")
  private boolean abort;

  @Option(
      names = "--plan",
      paramLabel = "FILE",
      description =
          "Change nothing, and write the difference to this new file as input for 'kv apply'. Each line repairs one key, unless that has changed meanwhile.")
  private @Nullable Path planPath;

  @Mixin private TemporaryDirectoryOption temporaryDirectory;

  @Override
  protected void execute() {
    if (abort && confirmed) {
      throw createUsageError("--abort and --yes are mutually exclusive");
    }
    if (planPath != null && (abort || confirmed)) {
      throw createUsageError("--plan excludes --yes and --abort");
    }
    Optional<RollbackPlanFile> plan =
        Optional.ofNullable(planPath)
            .map(path -> new RollbackPlanFile(path, rangeOptions.getEncoding()));
    if (!abort && (target == null || !rangeOptions.isSpecified())) {
      throw createUsageError("a rollback needs --to, and --range or --prefix");
    }
    var scope = RollbackScope.of(backupOptions.getTask(), rangeOptions.getRanges(), Key.MINIMUM);
    try (var runner =
        new RollbackRunner(
            "rollback",
            backupOptions,
            scope,
            ClusterConfig.load(clusterConfig),
            temporaryDirectory.getResources(),
            this::printProgress)) {
      if (abort) {
        int count = runner.abortRollbacks();
        printResult(
            new AbortResult(count),
            count == 0
                ? "There is no unfinished rollback to abort."
                : "Aborted the rollback. Its ranges are unchanged and writable.");
      } else if (confirmed) {
        printRollback(runner.runRollback(requireNonNull(target)));
      } else {
        printPreview(
            runner.readTarget(requireNonNull(target), point -> createPreview(runner, point, plan)));
      }
    }
  }

  private static Preview createPreview(
      RollbackRunner runner, RecoveryPoint point, Optional<RollbackPlanFile> plan) {
    Function<StateDifference.WriteSink, Preview> compare =
        sink -> createPreview(runner, point, runner.previewRollback(point, sink));
    return plan.isPresent() ? plan.get().writePlan(compare) : compare.apply((_, _, _) -> {});
  }

  private static Preview createPreview(
      RollbackRunner runner, RecoveryPoint point, RollbackSummary summary) {
    return new Preview(
        point.backup().layout().incarnation().value(),
        point.timestamp(),
        summary.putCount(),
        summary.deleteCount(),
        summary.checksum().toString(),
        runner.countCrossingCommits(point).stream().boxed().findFirst().orElse(null));
  }

  private void printPreview(Preview preview) {
    printResult(
        preview,
        "A rollback to %s would put %,d keys and delete %,d.%nTransactions that it would undo only in part, because they also wrote other ranges of the task: %s%nChecksum: %s%nNothing has changed. To apply it, %s."
            .formatted(
                Timestamps.format(preview.restoredTs()),
                preview.putCount(),
                preview.deleteCount(),
                preview.crossingTransactionCount() == null
                    ? "unknown, because this storage lacks the live task's history since that time"
                    : "about %,d up to the checkpoint"
                        .formatted(preview.crossingTransactionCount()),
                preview.checksum(),
                planPath == null
                    ? "run the command with --to %d --yes".formatted(preview.restoredTs())
                    : "review %s, and pass it to 'tidemark kv apply'".formatted(planPath)));
  }

  private void printRollback(PendingRollback rollback) {
    RollbackSummary summary = rollback.requireStaged().summary();
    var result =
        new Result(
            rollback.source().value(),
            rollback.restoredTs(),
            summary.putCount(),
            summary.deleteCount(),
            summary.checksum().toString(),
            rollback.requireStaged().undoTs(),
            rollback.commitTs());
    printResult(
        result,
        "Rolled back to %s: put %,d keys and deleted %,d.%nChecksum: %s%nTo undo it, run the command with --to %d."
            .formatted(
                Timestamps.format(result.restoredTs()),
                result.putCount(),
                result.deleteCount(),
                result.checksum(),
                result.undoTs()));
  }
}

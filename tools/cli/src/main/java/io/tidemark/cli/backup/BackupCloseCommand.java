package io.tidemark.cli.backup;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.LivenessProbe;
import io.tidemark.archive.audit.AuditLog;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.archive.checkpoint.CheckpointTransitions;
import io.tidemark.archive.checkpoint.Publication;
import io.tidemark.archive.storage.ObjectStore;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.restore.catalog.BackupCatalog;
import io.tidemark.restore.window.IncarnationEnd;
import io.tidemark.runtime.text.Durations;
import io.tidemark.runtime.text.InputChecks;
import io.tidemark.runtime.text.JsonTimestamp;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code backup close}. */
@Command(
    name = "close",
    description =
        "End the incarnation of a lost cluster, as 'task remove' would. Its data stays restorable. Without --yes, only print what would happen.",
    footer =
        "  tidemark backup close --storage s3://backups/prod --task payments --incarnation ID --yes")
final class BackupCloseCommand extends BaseCommand {
  private record Result(
      String incarnation,
      boolean dryRun,
      CheckpointState state,
      @JsonTimestamp @Nullable Long checkpointTs) {}

  @Mixin private BackupOptions backupOptions;

  @Option(
      names = "--wait",
      paramLabel = "DURATION",
      defaultValue = "10s",
      description =
          "Refuse if the checkpoint changes or, with --yes, a coordinator answers within this time. An answer takes up to 6s. Default: ${DEFAULT-VALUE}.")
  private Duration waitTime;

  @Option(names = "--yes", description = "Close the incarnation. It can never publish again.")
  private boolean isConfirmed;

  @Override
  protected void execute() throws InterruptedException {
    InputChecks.checkPositive("--wait", waitTime);
    try (ObjectStore store = backupOptions.openStore()) {
      BackupLayout layout = backupOptions.createSelector(store).selectOnly();
      var catalog = new BackupCatalog(store);
      Checkpoint observed = catalog.readCheckpoint(layout);
      if (observed.getState() != CheckpointState.REMOVED) {
        printProgress("Watching the checkpoint for " + Durations.formatDuration(waitTime));
        if (!isConfirmed) {
          Thread.sleep(waitTime);
        } else if (new LivenessProbe(store, layout).awaitAnswer(waitTime)) {
          var _ = CheckpointTransitions.closeCheckpoint(catalog.readCheckpoint(layout), observed);
          throw new InvalidInputException(
              "cluster '%s' still has incarnation %s as a live task, which is %s; use 'tidemark task remove' on that cluster, or stop its coordinators or revoke their access to the storage"
                  .formatted(
                      observed.task().clusterId(), layout.incarnation(), observed.getState()));
        }
      }
      Checkpoint result = observed;
      if (isConfirmed) {
        result = new IncarnationEnd(store, layout).closeIncarnation(observed);
        new AuditLog(store, layout).recordLocalCommand("backup close", "removed");
      } else {
        var _ = CheckpointTransitions.closeCheckpoint(catalog.readCheckpoint(layout), observed);
      }
      Long checkpointTs = result.publication().map(Publication::checkpointTs).orElse(null);
      printResult(
          new Result(layout.incarnation().value(), !isConfirmed, result.getState(), checkpointTs),
          (isConfirmed
                  ? "Closed incarnation %s.".formatted(layout.incarnation())
                  : "Dry run; add --yes to close incarnation %s, which is %s."
                      .formatted(layout.incarnation(), result.getState()))
              + (checkpointTs == null
                  ? "\nIt has published nothing."
                  : "\nIts last checkpoint is " + Timestamps.format(checkpointTs) + "."));
    }
  }
}

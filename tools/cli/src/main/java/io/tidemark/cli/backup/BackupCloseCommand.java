package io.tidemark.cli.backup;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Timestamps;
import io.tidemark.api.UnavailableException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.LivenessProbe;
import io.tidemark.archive.UploadWatch;
import io.tidemark.archive.audit.AuditLog;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.archive.checkpoint.CheckpointTransitions;
import io.tidemark.archive.checkpoint.Publication;
import io.tidemark.catalog.BackupCatalog;
import io.tidemark.catalog.window.IncarnationTerminator;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.option.ClusterOption;
import io.tidemark.coordinator.client.ClusterLiveness;
import io.tidemark.runtime.concurrent.Futures;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.text.Durations;
import io.tidemark.runtime.text.InputChecks;
import io.tidemark.runtime.text.JsonTimestamp;
import io.tidemark.storage.ObjectStore;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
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

  /** What {@link #askCluster} may take beyond its two waits. */
  private static final Duration MAX_CLUSTER_DELAY = Duration.ofMinutes(1);

  @Mixin private BackupOptions backupOptions;
  @Mixin private ClusterOption clusterOption;

  @Option(
      names = "--wait",
      paramLabel = "DURATION",
      defaultValue = "10s",
      description =
          "Refuse if, within this time, the checkpoint changes, a node uploads, the configured cluster answers or, with --yes, a coordinator answers through storage, which takes up to 6s. Default: ${DEFAULT-VALUE}.")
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
        Optional<String> refusal = watchCluster(store, layout, observed);
        var _ = CheckpointTransitions.closeCheckpoint(catalog.readCheckpoint(layout), observed);
        if (refusal.isPresent()) {
          throw new InvalidInputException(refusal.get());
        }
      }
      Checkpoint result = observed;
      if (isConfirmed) {
        result = new IncarnationTerminator(store, layout).closeIncarnation(observed);
        new AuditLog(store, layout).recordClose();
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

  /** Returns the reason to refuse, if the incarnation's cluster shows any sign of running it. */
  private Optional<String> watchCluster(ObjectStore store, BackupLayout layout, Checkpoint observed)
      throws InterruptedException {
    Optional<ClusterConfig> config = clusterOption.findConfig();
    printProgress("Watching the checkpoint for " + Durations.formatDuration(waitTime));
    Future<Boolean> isRunningTask =
        CompletableFuture.supplyAsync(
            () -> config.filter(found -> askCluster(found, observed)).isPresent(),
            Thread::startVirtualThread);
    UploadWatch uploads = UploadWatch.start(store, layout);
    String prefix =
        "cluster '%s' still has incarnation %s as a live task, which is %s"
            .formatted(observed.task().clusterId(), layout.incarnation(), observed.getState());
    if (!isConfirmed) {
      Thread.sleep(waitTime);
    } else if (new LivenessProbe(store, layout).awaitAnswer(waitTime)) {
      return Optional.of(
          prefix
              + "; use 'tidemark task remove' on that cluster, or stop its coordinators or revoke their access to the storage");
    }
    Optional<String> upload = uploads.findNewObject();
    if (upload.isPresent()) {
      return Optional.of(
          "%s: %s has just been uploaded; use 'tidemark task remove' on that cluster, or stop its nodes or revoke their access to the storage"
              .formatted(prefix, upload.get()));
    }
    return Futures.awaitResult(
            isRunningTask, MAX_CLUSTER_DELAY.plus(waitTime.multipliedBy(2)), "the cluster")
        ? Optional.of(
            prefix
                + ": its metadata servers and nodes answer; use 'tidemark task remove' on that cluster, or stop its nodes")
        : Optional.empty();
  }

  private boolean askCluster(ClusterConfig config, Checkpoint observed) {
    try {
      return new ClusterLiveness(config)
          .isRunningTask(observed.task(), backupOptions.getStorageUrl(), waitTime);
    } catch (UnavailableException e) {
      printProgress(
          "Cluster '%s' does not answer: %s".formatted(config.clusterId(), e.getMessage()));
      return false;
    } catch (InvalidInputException e) {
      // A new cluster may have taken the addresses of the lost one.
      printProgress("Cannot ask cluster '%s': %s".formatted(config.clusterId(), e.getMessage()));
      return false;
    }
  }
}

package io.tidemark.cli.backup;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Timestamps;
import io.tidemark.api.UnavailableException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.audit.AuditLog;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.archive.checkpoint.CheckpointTransitions;
import io.tidemark.archive.checkpoint.EndCause;
import io.tidemark.archive.checkpoint.Publication;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.catalog.BackupCatalog;
import io.tidemark.catalog.window.IncarnationTerminator;
import io.tidemark.catalog.window.Succession;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.coordinator.client.ClusterLiveness;
import io.tidemark.runtime.concurrent.RetryPolicy;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.text.JsonTimestamp;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.StorageUrl;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code backup close}. */
@Command(
    name = "close",
    description =
        "End the incarnation of a lost cluster, as 'task remove' would. Its data stays restorable. Without --yes, only print what would happen.",
    footer = {
      "  tidemark backup close --storage s3://backups/prod --task payments --cluster old.toml",
      "  tidemark backup close --storage s3://backups/prod --task payments --lost-cluster ID --yes"
    })
final class BackupCloseCommand extends BaseCommand {
  private record Result(
      String incarnation,
      boolean dryRun,
      CheckpointState state,
      @JsonTimestamp @Nullable Long checkpointTs) {}

  /** A running task publishes more often, unless it has a longer flush interval or stalls. */
  private static final Duration RECENT_CHECKPOINT_AGE = Duration.ofSeconds(10);

  @Spec private CommandSpec commandSpec;
  @Mixin private BackupOptions backupOptions;

  @Option(
      names = "--cluster",
      paramLabel = "FILE",
      description =
          "The configuration of the incarnation's cluster, which is asked whether it still runs the task. It is never taken from the environment.")
  private @Nullable Path configFile;

  @Option(
      names = "--lost-cluster",
      paramLabel = "ID",
      description =
          "State that the cluster with this ID is lost. Required unless --cluster answers. If the cluster still runs, its later writes are not backed up.")
  private @Nullable String lostClusterId;

  @Option(names = "--yes", description = "Close the incarnation. It can never publish again.")
  private boolean isConfirmed;

  @Override
  protected void execute() {
    try (ObjectStore store = backupOptions.openStore()) {
      BackupLayout layout = backupOptions.createSelector(store).selectOnly();
      var catalog = new BackupCatalog(store);
      Checkpoint observed = catalog.readCheckpoint(layout);
      checkStatement(observed.task());
      if (observed.getState() != CheckpointState.REMOVED) {
        if (configFile != null) {
          askCluster(ClusterConfig.load(configFile), store, layout, observed);
        }
        checkNotAdvancing(catalog, layout, observed);
      }
      Checkpoint result = observed;
      if (isConfirmed) {
        EndCause cause = lostClusterId == null ? EndCause.CLOSE : EndCause.LOST_CLUSTER;
        result =
            new IncarnationTerminator(store, layout, backupOptions.loadEncryption())
                .closeIncarnation(observed, cause);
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

  private void checkStatement(TaskDescriptor task) {
    if (configFile == null && lostClusterId == null) {
      throw new ParameterException(
          commandSpec.commandLine(),
          "incarnation %s belongs to cluster '%s'; pass --cluster FILE to ask that cluster, or --lost-cluster %s if it is lost"
              .formatted(task.incarnation(), task.clusterId(), task.clusterId()));
    }
    if (lostClusterId != null) {
      Succession.checkLostCluster(task, lostClusterId);
    }
  }

  /** Throws if the cluster runs the incarnation, or may do so and is not stated to be lost. */
  private void askCluster(
      ClusterConfig config, ObjectStore store, BackupLayout layout, Checkpoint observed) {
    Optional<String> liveUrl;
    try {
      liveUrl = new ClusterLiveness(config).findStorageUrl(observed.task());
    } catch (UnavailableException e) {
      requireLostCluster(config, "does not answer: " + e.getMessage());
      return;
    }
    // No cluster writes to a second copy.
    if (liveUrl.isEmpty() || store.containsObject(layout.getCopyMarkerName())) {
      return;
    }
    if (StorageUrl.parse(liveUrl.get()).equals(StorageUrl.parse(backupOptions.getStorageUrl()))) {
      throw new InvalidInputException(
          "cluster '%s' still has incarnation %s as a live task, which is %s; use 'tidemark task remove' on that cluster"
              .formatted(config.clusterId(), layout.incarnation(), observed.getState()));
    }
    requireLostCluster(
        config,
        "runs the task with --storage %s, which may be this storage".formatted(liveUrl.get()));
  }

  private void requireLostCluster(ClusterConfig config, String problem) {
    if (lostClusterId == null) {
      throw new InvalidInputException(
          "cluster '%s' %s. If it is lost, add --lost-cluster %s"
              .formatted(config.clusterId(), problem, config.clusterId()));
    }
    printProgress("Cluster '%s' %s".formatted(config.clusterId(), problem));
  }

  /**
   * A checkpoint that advances disproves the operator's statement; one that does not proves
   * nothing. This waits only while the checkpoint is recent.
   */
  private static void checkNotAdvancing(
      BackupCatalog catalog, BackupLayout layout, Checkpoint observed) {
    Duration age = Duration.between(Timestamps.toInstant(observed.getBaselineTs()), Instant.now());
    if (observed.getState() == CheckpointState.RUNNING
        && age.abs().compareTo(RECENT_CHECKPOINT_AGE) < 0) {
      Checkpoint latest =
          RetryPolicy.forPolling(RECENT_CHECKPOINT_AGE.minus(age), Duration.ofMillis(250))
              .pollUntil(() -> catalog.readCheckpoint(layout), read -> !read.equals(observed));
      var _ = CheckpointTransitions.closeCheckpoint(latest, observed);
    }
  }
}

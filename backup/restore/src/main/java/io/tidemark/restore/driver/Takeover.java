package io.tidemark.restore.driver;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.TidemarkException;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.BackupLocation;
import io.tidemark.catalog.window.Succession;
import io.tidemark.restore.read.RecoveryPoint;
import io.tidemark.restore.read.RecoveryTarget;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The operator's statements with which a continued restore names itself the successor of its
 * parent.
 *
 * @param lostClusterId the parent's cluster, which is stated to be lost
 * @param replacedSuccessor an earlier successor, which is stated to be lost
 * @param storageUrls the storages of the task's destinations
 * @param skippedStorages the destinations that are stated to be lost
 */
public record Takeover(
    @Nullable String lostClusterId,
    @Nullable String replacedSuccessor,
    List<String> storageUrls,
    List<String> skippedStorages) {
  /** The parent published after the restore chose its latest time. That time is final now. */
  static final class CheckpointAdvancedException extends TidemarkException {
    CheckpointAdvancedException() {
      super("the checkpoint advanced before the incarnation ended; run the restore again");
    }
  }

  Parents findParents(Backup parent, BackupLocation location) {
    return new Parents(
        location,
        new ParentSearch(
                parent.store(), location, parent.checkpoint(), storageUrls, skippedStorages)
            .findParents());
  }

  /** Throws {@link InvalidInputException} unless {@code clusterId} may succeed {@code parents}. */
  void checkParents(Parents parents, TaskDescriptor task, IncarnationId child, String clusterId) {
    parents.checkTakeover(
        child, clusterId, parents.resolveReplacedId(Optional.ofNullable(replacedSuccessor)));
    if (lostClusterId != null) {
      Succession.checkLostCluster(task, lostClusterId);
    } else if (parents.mayStillRun()) {
      throw new InvalidInputException(
          "cluster '%s' may still run incarnation %s or a later one, and --continue-backup makes it read-only. If it is lost, add --lost-cluster %1$s; in a drill, omit --continue-backup"
              .formatted(task.clusterId(), task.incarnation()));
    }
  }

  /** Ends each parent in favor of its child. {@code child} is that of the restored one. */
  void recordSuccessor(
      Parents parents,
      RecoveryPoint point,
      RecoveryTarget target,
      IncarnationId child,
      String clusterId) {
    Optional<String> replacedId = parents.resolveReplacedId(Optional.ofNullable(replacedSuccessor));
    Map<String, Checkpoint> ended =
        Maps.toMap(
            parents.storages().urls(),
            url ->
                parents
                    .tryRecordSuccessor(url, child, clusterId, replacedId)
                    .orElseThrow(
                        () ->
                            new InvalidInputException(
                                "another cluster has just become the successor of incarnation %s in %s"
                                    .formatted(point.backup().layout().incarnation(), url))));
    if (!(target instanceof RecoveryTarget.At)
        && requireNonNull(ended.get(parents.restored().storageUrl())).getBaselineTs()
            > point.backup().getCheckpointTs()) {
      throw new CheckpointAdvancedException();
    }
  }
}

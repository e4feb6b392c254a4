package io.tidemark.restore.driver;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.TidemarkException;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.window.Succession;
import io.tidemark.restore.read.RecoveryPoint;
import io.tidemark.restore.read.RecoveryTarget;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The operator's statements with which a continued restore names itself the successor of its
 * parent.
 *
 * @param lostClusterId the parent's cluster, which is stated to be lost
 * @param replacedSuccessor an earlier successor, which is stated to be lost
 */
public record Takeover(@Nullable String lostClusterId, @Nullable String replacedSuccessor) {
  /** The parent published after the restore chose its latest time. That time is final now. */
  static final class CheckpointAdvancedException extends TidemarkException {
    CheckpointAdvancedException() {
      super("the checkpoint advanced before the incarnation ended; run the restore again");
    }
  }

  /** Throws {@link InvalidInputException} unless {@code clusterId} may succeed {@code parent}. */
  void checkParent(Backup parent, String clusterId) {
    TaskDescriptor task = parent.checkpoint().task();
    openSuccession(parent).checkSuccessor(clusterId, Optional.ofNullable(replacedSuccessor));
    if (lostClusterId != null) {
      Succession.checkLostCluster(task, lostClusterId);
    } else if (openSuccession(parent).mayStillRun()) {
      throw new InvalidInputException(
          "cluster '%s' may still run incarnation %s or a later one, and --continue-backup makes it read-only. If it is lost, add --lost-cluster %1$s; in a drill, omit --continue-backup"
              .formatted(task.clusterId(), task.incarnation()));
    }
  }

  /** Ends the parent in favor of {@code child}. */
  void recordSuccessor(
      RecoveryPoint point, RecoveryTarget target, IncarnationId child, String clusterId) {
    Succession succession = openSuccession(point.backup());
    Optional<String> replacedId = Optional.ofNullable(replacedSuccessor);
    Checkpoint ended =
        succession
            .tryRecordSuccessor(child, clusterId, replacedId)
            .filter(_ -> succession.tryFenceLaterIncarnations(child, clusterId, replacedId))
            .orElseThrow(
                () ->
                    new InvalidInputException(
                        "another cluster has just become the successor of incarnation "
                            + point.backup().layout().incarnation()));
    if (!(target instanceof RecoveryTarget.At)
        && ended.getBaselineTs() > point.backup().getCheckpointTs()) {
      throw new CheckpointAdvancedException();
    }
  }

  private static Succession openSuccession(Backup parent) {
    return new Succession(parent.store(), parent.layout(), parent.encryption());
  }
}

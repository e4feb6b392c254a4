package io.tidemark.catalog.window;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.checkpoint.CheckpointTransitions;
import io.tidemark.archive.checkpoint.EndCause;
import io.tidemark.archive.checkpoint.FinalCheckpoint;
import io.tidemark.archive.checkpoint.Successor;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.catalog.BackupCatalog;
import io.tidemark.storage.ObjectStore;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;

/**
 * Reads and writes the successor record of one incarnation. The record stops the writes of the
 * source, so with a keyset only one that the keyset authenticates counts.
 */
public record Succession(ObjectStore store, BackupLayout layout, Encryption encryption) {
  /** Throws {@link InvalidInputException} unless the operator has named the task's cluster. */
  public static void checkLostCluster(TaskDescriptor task, String lostClusterId) {
    if (!task.isRebuilt() && !lostClusterId.equals(task.clusterId())) {
      throw new InvalidInputException(
          "--lost-cluster names cluster '%s', but incarnation %s belongs to cluster '%s'"
              .formatted(lostClusterId, task.incarnation(), task.clusterId()));
    }
  }

  public Optional<Successor> readSuccessor() {
    return findSuccessor(new BackupCatalog(store).readCheckpoint(layout));
  }

  public Optional<Successor> findSuccessor(Checkpoint checkpoint) {
    return checkpoint.lifecycle().successor().filter(this::isAuthentic);
  }

  /**
   * Throws {@link InvalidInputException} if another cluster has succeeded this incarnation's, in
   * this incarnation or in a later one.
   */
  public void checkSuccessor(String clusterId, Optional<String> replacedId) {
    checkOwnSuccessor(clusterId, replacedId);
    listLaterIncarnations()
        .forEach(later -> openIncarnation(later).checkOwnSuccessor(clusterId, replacedId));
  }

  private Succession openIncarnation(Checkpoint other) {
    return new Succession(
        store, new BackupLayout(layout.task(), other.getIncarnation()), encryption);
  }

  private void checkOwnSuccessor(String clusterId, Optional<String> replacedId) {
    Optional<Successor> other =
        readSuccessor().filter(successor -> !isReplaceable(successor, clusterId, replacedId));
    if (other.isPresent()) {
      throw new InvalidInputException(
          "cluster '%s' is already the successor of incarnation %s, and continues it as incarnation %s. If that cluster is lost, use that incarnation, or add --replace-successor %3$s"
              .formatted(other.get().clusterId(), layout.incarnation(), other.get().id()));
    }
  }

  /** Returns whether the cluster may still run this incarnation or a later one. */
  public boolean mayStillRun() {
    return mayStillRun(new BackupCatalog(store).readCheckpoint(layout))
        || listLaterIncarnations().stream().anyMatch(Succession::mayStillRun);
  }

  private static boolean mayStillRun(Checkpoint checkpoint) {
    return checkpoint.getState() != CheckpointState.REMOVED
        || checkpoint.lifecycle().endCause().equals(Optional.of(EndCause.REPAIR));
  }

  /** Lists the readable incarnations that the same cluster has started after this one. */
  public List<Checkpoint> listLaterIncarnations() {
    var catalog = new BackupCatalog(store);
    TaskDescriptor task = catalog.readCheckpoint(layout).task();
    List<Checkpoint> later = new ArrayList<>();
    for (BackupLayout other : catalog.listIncarnations(layout.task())) {
      try {
        later.add(catalog.readCheckpoint(other));
      } catch (
          DamagedBackupException _) { // Damage to another incarnation must not prevent a recovery.
      }
    }
    later.removeIf(
        other ->
            !other.task().clusterId().equals(task.clusterId())
                || other.task().startTs() <= task.startTs());
    return later;
  }

  /**
   * Names the successor in those incarnations too, because a lost cluster looks only at its own.
   *
   * @return false if one of them names a successor other than {@code replacedId}
   */
  public boolean tryFenceLaterIncarnations(
      IncarnationId child, String clusterId, Optional<String> replacedId) {
    return listLaterIncarnations().stream()
        .allMatch(
            later ->
                openIncarnation(later)
                    .tryRecordSuccessor(child, clusterId, replacedId)
                    .isPresent());
  }

  /**
   * Ends the incarnation, also an ended one, in favor of {@code child} in {@code clusterId}.
   *
   * @return the final checkpoint, or empty if it names a successor other than {@code replacedId}
   */
  public Optional<Checkpoint> tryRecordSuccessor(
      IncarnationId child, String clusterId, Optional<String> replacedId) {
    String tag =
        encryption.isEnabled()
            ? Base64.getEncoder()
                .encodeToString(encryption.encrypt(new byte[0], encodeClaim(child, clusterId)))
            : "";
    var successor = new Successor(child.value(), clusterId, tag);
    Checkpoint stored =
        new CheckpointStore(store, layout)
            .updateCheckpoint(
                current ->
                    findSuccessor(current)
                            .filter(
                                other ->
                                    other.child().equals(child)
                                        || !isReplaceable(other, clusterId, replacedId))
                            .isPresent()
                        ? current
                        : CheckpointTransitions.recordSuccessor(current, successor));
    new FinalCheckpoint(store, layout).createCopy(stored);
    return findSuccessor(stored).filter(found -> found.child().equals(child)).map(_ -> stored);
  }

  /** A cluster runs one task of a name, so it may replace the record of its own aborted attempt. */
  private static boolean isReplaceable(
      Successor successor, String clusterId, Optional<String> replacedId) {
    return successor.clusterId().equals(clusterId)
        || replacedId
            .filter(id -> id.equals(successor.id()) || id.equals(successor.clusterId()))
            .isPresent();
  }

  private boolean isAuthentic(Successor successor) {
    if (!encryption.isEnabled()) {
      return true;
    }
    try {
      return encryption
          .findKeyset()
          .orElseThrow()
          .tryDecrypt(
              Base64.getDecoder().decode(successor.tag()),
              encodeClaim(successor.child(), successor.clusterId()))
          .isPresent();
    } catch (IllegalArgumentException _) {
      return false; // The tag is not base64.
    }
  }

  private byte[] encodeClaim(IncarnationId child, String clusterId) {
    return String.join("\0", "successor", layout.incarnation().value(), child.value(), clusterId)
        .getBytes(UTF_8);
  }
}

package io.tidemark.restore.driver;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.TaskName;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.ParentLink;
import io.tidemark.archive.checkpoint.Successor;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.BackupCatalog;
import io.tidemark.catalog.BackupLocation;
import io.tidemark.catalog.window.Succession;
import io.tidemark.registry.task.OtherChild;
import io.tidemark.registry.task.ParentStorages;
import io.tidemark.storage.ConditionalWriteProbe;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import io.tidemark.storage.StorageAccessException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * The incarnations that one cluster takes over, one in each of {@code storages}.
 *
 * @param restored the one that is read
 */
public record Parents(BackupLocation restored, ParentStorages storages) {
  /**
   * Throws {@link InvalidInputException} if another cluster has succeeded a parent, or if another
   * destination could not take a child.
   */
  public void checkTakeover(
      IncarnationId firstChild, String clusterId, Optional<String> replacedId) {
    for (String url : storages.urls()) {
      var _ =
          readParent(
              url,
              parent -> {
                parent.checkSuccessor(clusterId, replacedId);
                if (storages.otherParents().containsKey(url)) {
                  checkChildStorage(parent, storages.deriveChildId(url, firstChild));
                }
                return url;
              });
    }
  }

  private static void checkChildStorage(Succession parent, IncarnationId child) {
    TaskName task = parent.layout().task();
    Continuation.checkKeys(parent.store(), task, parent.encryption());
    ConditionalWriteProbe.checkStorage(
        parent.store(), new BackupLayout(task, child).getRootDirectory());
  }

  /** Each destination names another child, so the ID of one stands for the cluster of all. */
  public Optional<String> resolveReplacedId(Optional<String> replacedId) {
    if (replacedId.isEmpty() || storages.otherParents().isEmpty()) {
      return replacedId;
    }
    return storages.urls().stream()
        .flatMap(url -> readParent(url, Succession::readSuccessor).stream())
        .filter(successor -> successor.id().equals(replacedId.get()))
        .map(Successor::clusterId)
        .findFirst()
        .or(() -> replacedId);
  }

  /**
   * Lists the incarnations that the source has started in any of the storages after the parent
   * there.
   */
  public List<Checkpoint> listLaterIncarnations() {
    return storages.urls().stream()
        .flatMap(url -> readParent(url, Succession::listLaterIncarnations).stream())
        .toList();
  }

  public boolean mayStillRun() {
    return storages.urls().stream().anyMatch(url -> readParent(url, Succession::mayStillRun));
  }

  public Checkpoint readCheckpoint(String url) {
    return readParent(
        url, parent -> new BackupCatalog(parent.store()).readCheckpoint(parent.layout()));
  }

  /**
   * Ends the parent at {@code url}, and the later incarnations of its cluster there.
   *
   * @return the final checkpoint, or empty if one of them has another successor
   */
  public Optional<Checkpoint> tryRecordSuccessor(
      String url, IncarnationId firstChild, String clusterId, Optional<String> replacedId) {
    IncarnationId child = storages.deriveChildId(url, firstChild);
    return readParent(
        url,
        parent ->
            parent
                .tryRecordSuccessor(child, clusterId, replacedId)
                .filter(_ -> parent.tryFenceLaterIncarnations(child, clusterId, replacedId)));
  }

  /**
   * Chooses the base of the child in each other destination, whose parent has ended.
   *
   * @param isDrained whether the source has no write after {@code restoredTs}, nor after any final
   *     checkpoint
   */
  public List<OtherChild> planOtherChildren(
      IncarnationId firstChild, Backup restoredBackup, long restoredTs, boolean isDrained) {
    return storages.listOtherUrls().stream()
        .map(
            url ->
                readParent(
                    url,
                    parent -> {
                      var child =
                          new BackupLayout(
                              parent.layout().task(), storages.deriveChildId(url, firstChild));
                      // The choice of an earlier attempt is final.
                      Optional<Long> baseTs =
                          parent.store().containsObject(child.getCheckpointName())
                              ? new BackupCatalog(parent.store())
                                  .readCheckpoint(child)
                                  .task()
                                  .parent()
                                  .map(ParentLink::restoredTs)
                              : findBaseTs(
                                  parent, restoredBackup.checkpoint(), restoredTs, isDrained);
                      return new OtherChild(
                          url, parent.layout().incarnation(), baseTs.orElse(null));
                    }))
        .toList();
  }

  private static Optional<Long> findBaseTs(
      Succession parent, Checkpoint restored, long restoredTs, boolean isDrained) {
    if (new BackupCatalog(parent.store()).readCheckpoint(parent.layout()).publication().isEmpty()) {
      return Optional.empty();
    }
    try {
      Backup backup = Backup.open(parent.store(), parent.layout(), parent.encryption());
      var _ = backup.readTaskRanges();
      return selectBaseTs(
          restored,
          backup.checkpoint(),
          Math.max(backup.getEarliestTs(), backup.window().getMinPinTs()),
          restoredTs,
          isDrained);
    } catch (DamagedBackupException _) {
      return Optional.empty();
    }
  }

  /**
   * Returns a time at which {@code other} has the state that {@code restored} has at {@code
   * restoredTs}, or empty if it has none. Pure.
   */
  public static Optional<Long> selectBaseTs(
      Checkpoint restored,
      Checkpoint other,
      long otherEarliestTs,
      long restoredTs,
      boolean isDrained) {
    long baseTs = isDrained ? other.getBaselineTs() : restoredTs;
    return Optional.of(baseTs)
        .filter(_ -> other.publication().isPresent() && !other.conflictsWith(restored))
        .filter(_ -> otherEarliestTs <= baseTs && baseTs <= other.getBaselineTs());
  }

  private <T> T readParent(String url, Function<Succession, T> read) {
    var layout =
        new BackupLayout(
            restored.layout().task(),
            storages.otherParents().getOrDefault(url, restored.layout().incarnation()));
    try (ObjectStore store = ObjectStores.open(url)) {
      return read.apply(new Succession(store, layout, Encryption.load(restored.keysetFile())));
    } catch (UnavailableException | StorageAccessException e) {
      if (!storages.otherParents().containsKey(url)) {
        throw e;
      }
      String message =
          "destination %s: %s. If it is lost, pass it with --skip-storage"
              .formatted(url, e.getMessage());
      throw e instanceof UnavailableException
          ? new UnavailableException(message, e)
          : new TidemarkException(message, e);
    }
  }
}

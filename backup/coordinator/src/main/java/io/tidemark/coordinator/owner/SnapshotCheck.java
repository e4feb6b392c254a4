package io.tidemark.coordinator.owner;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.coordinator.context.TaskStorage;
import io.tidemark.storage.ObjectSummary;
import io.tidemark.storage.RequestHedger;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Notices the deletion of a whole backup on storage that lets the next write create the checkpoint
 * again. A published backup always has a snapshot, and no write of the owner creates one again. Not
 * thread-safe.
 */
final class SnapshotCheck {
  private static final String MANIFEST_PREFIX = "manifest";

  private final RequestHedger hedger = new RequestHedger();

  /** The manifest to look for once the base snapshot has expired. */
  private @Nullable String laterManifestName;

  /**
   * Throws unless the backup has the manifest of any snapshot.
   *
   * @param baseManifestName relative to the incarnation's prefix
   */
  void checkSnapshotExists(TaskStorage storage, String baseManifestName) {
    String name =
        laterManifestName != null
            ? laterManifestName
            : storage.getLayout().getRootDirectory() + baseManifestName;
    if (!hedger.sendRequest(() -> storage.store().containsObject(name), () -> {})) {
      laterManifestName =
          findManifestName(storage)
              .orElseThrow(
                  () ->
                      new DamagedBackupException(
                          "%s is missing and the backup has no other snapshot, so nothing is restorable; put the objects back, or start a new task"
                              .formatted(name)));
    }
  }

  private static Optional<String> findManifestName(TaskStorage storage) {
    String root = storage.getLayout().getSnapshotRootDirectory();
    return storage.store().listDirectories(root).reversed().stream()
        .map(name -> root + name + "/")
        .flatMap(
            directory ->
                storage
                    .store()
                    // Skips the data files, which sort first.
                    .listObjects(directory, directory + MANIFEST_PREFIX.charAt(0))
                    .findFirst()
                    .map(ObjectSummary::name)
                    .filter(name -> name.startsWith(directory + MANIFEST_PREFIX))
                    .stream())
        .findFirst();
  }
}

package io.tidemark.restore.maintenance;

import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.storage.ObjectStore;
import io.tidemark.archive.storage.ObjectStores;
import io.tidemark.metadata.task.TaskSpec;
import io.tidemark.restore.catalog.Backup;
import io.tidemark.restore.catalog.BackupCatalog;
import java.util.Optional;
import java.util.function.Function;

/** Opens the backup of a task with the credentials and keyset files of this process. */
final class TaskBackups {
  private TaskBackups() {}

  /** Returns the result of {@code step}, or empty if the task has not published a checkpoint. */
  static <T> Optional<T> applyIfPublished(TaskSpec spec, Function<Backup, T> step) {
    var layout = new BackupLayout(spec.name(), spec.incarnation());
    try (ObjectStore store = ObjectStores.open(spec.storageUrl())) {
      return new BackupCatalog(store)
          .readCheckpoint(layout)
          .publication()
          .map(_ -> Backup.open(store, layout, Encryption.load(spec.findKeysetFile().orElse(null))))
          .map(step);
    }
  }
}

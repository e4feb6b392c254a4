package io.tidemark.compactor;

import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Publication;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.window.DamageReports;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.BackupCatalog;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import java.util.Optional;
import java.util.function.Function;

/** Opens the backup of a task with the credentials and keyset files of this process. */
final class TaskBackups {
  private TaskBackups() {}

  /** Returns the result of {@code step}, or empty if the task has not published a checkpoint. */
  static <T> Optional<T> applyIfPublished(TaskSpec spec, Function<Backup, T> step) {
    try (ObjectStore store = ObjectStores.open(spec.storageUrl())) {
      return findPublication(store, spec).map(_ -> step.apply(openBackup(store, spec)));
    }
  }

  /** As {@link #applyIfPublished}, and reports in storage whether {@code step} meets damage. */
  static Optional<Backup> runStep(
      TaskSpec spec, MaintenanceSchedule schedule, MaintenanceStep step) {
    try (ObjectStore store = ObjectStores.open(spec.storageUrl())) {
      return findPublication(store, spec)
          .map(
              _ ->
                  step.runAndReport(
                      schedule.withTask(spec),
                      () -> openBackup(store, spec),
                      new DamageReports(store, getLayout(spec)),
                      spec.findKeysetFile().isPresent()));
    }
  }

  private static Optional<Publication> findPublication(ObjectStore store, TaskSpec spec) {
    return new BackupCatalog(store).readCheckpoint(getLayout(spec)).publication();
  }

  private static Backup openBackup(ObjectStore store, TaskSpec spec) {
    return Backup.open(store, getLayout(spec), Encryption.load(spec.findKeysetFile().orElse(null)));
  }

  private static BackupLayout getLayout(TaskSpec spec) {
    return new BackupLayout(spec.name(), spec.incarnation());
  }
}

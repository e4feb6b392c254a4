package io.tidemark.compactor;

import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.StoredDirectory;
import io.tidemark.catalog.window.BackupWrites;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectSummary;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/** The clock of the storage service, which sets the modification times of objects. */
final class StorageClock {
  private StorageClock() {}

  /** Returns the current time, from an object that it writes and deletes. */
  static Instant readTime(Backup backup) {
    String name = backup.layout().generateProbeName();
    BackupWrites.uploadObject(backup, name, new byte[1]);
    Instant time =
        findWriteTime(backup.store(), name)
            .orElseThrow(() -> new DamagedObjectException(name, "is missing"));
    backup.store().deleteObjects(List.of(name));
    return time;
  }

  /** Returns the time at which the object {@code name} was written, if it exists. */
  static Optional<Instant> findWriteTime(ObjectStore store, String name) {
    return StoredDirectory.listByPrefix(store, name)
        .findFirst()
        .filter(object -> object.name().equals(name))
        .map(ObjectSummary::lastModified);
  }
}

package io.tidemark.compactor;

import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.storage.ObjectStore;
import io.tidemark.restore.catalog.Backup;
import io.tidemark.restore.catalog.StoredDirectory;
import io.tidemark.restore.window.BackupWrites;
import java.time.Instant;
import java.util.List;

/** The clock of the storage service, which sets the modification times of objects. */
final class StorageClock {
  private StorageClock() {}

  /** Returns the current time, from an object that it writes and deletes. */
  static Instant readTime(Backup backup) {
    String name = backup.layout().generateProbeName();
    BackupWrites.uploadObject(backup, name, new byte[1]);
    Instant time = readWriteTime(backup.store(), name);
    backup.store().deleteObjects(List.of(name));
    return time;
  }

  /** Returns the time at which the object {@code name} was written. */
  static Instant readWriteTime(ObjectStore store, String name) {
    return StoredDirectory.listByPrefix(store, name)
        .findFirst()
        .filter(object -> object.name().equals(name))
        .orElseThrow(() -> new DamagedObjectException(name, "is missing"))
        .lastModified();
  }
}

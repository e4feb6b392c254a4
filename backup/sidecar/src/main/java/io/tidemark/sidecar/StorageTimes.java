package io.tidemark.sidecar;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.CacheBuilder;
import io.tidemark.archive.BackupLayout;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.registry.timeline.StorageTimeReader;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;

/** Reads the clocks of the tasks' storages, through one handle for each URL. Thread-safe. */
final class StorageTimes implements StorageTimeReader, AutoCloseable {
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(1);

  private final Map<String, ObjectStore> stores =
      CacheBuilder.newBuilder()
          .expireAfterAccess(IDLE_TIMEOUT)
          .<String, ObjectStore>removalListener(
              removal -> requireNonNull(removal.getValue()).close())
          .build()
          .asMap();

  @Override
  public Optional<Instant> readTime(TaskSpec task) {
    ObjectStore store = stores.computeIfAbsent(task.storageUrl(), ObjectStores::open);
    try {
      return store.readTime(new BackupLayout(task.name(), task.incarnation()).getRootDirectory());
    } catch (RuntimeException e) {
      // The URL may have come to lead elsewhere.
      stores.remove(task.storageUrl(), store);
      throw e;
    }
  }

  @Override
  public void close() {
    stores.clear();
  }
}

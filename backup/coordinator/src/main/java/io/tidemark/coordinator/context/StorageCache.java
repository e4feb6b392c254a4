package io.tidemark.coordinator.context;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.CacheBuilder;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.storage.ObjectStore;
import java.time.Duration;
import java.util.Map;
import java.util.function.Function;

/**
 * One {@link ObjectStore} for each storage URL in use. Status sampling uses the store of every
 * registered task, so a standby's connections are already open when it is elected. Thread-safe.
 */
public final class StorageCache implements AutoCloseable {
  private static final Duration IDLE_TIMEOUT = Duration.ofHours(1);

  private final Map<String, ObjectStore> stores =
      CacheBuilder.newBuilder()
          .expireAfterAccess(IDLE_TIMEOUT)
          .<String, ObjectStore>removalListener(
              removal -> requireNonNull(removal.getValue()).close())
          .build()
          .asMap();
  private final Function<String, ObjectStore> storeFactory;

  public StorageCache(Function<String, ObjectStore> storeFactory) {
    this.storeFactory = storeFactory;
  }

  /** Returns the storage of {@code spec}. The caller must not close its store. */
  public TaskStorage getStorage(TaskSpec spec) {
    return new TaskStorage(spec, getStore(spec.storageUrl()));
  }

  /** Returns the handle for {@code url}, or a new one if the URL has come to lead elsewhere. */
  public ObjectStore getStore(String url) {
    ObjectStore store = stores.computeIfAbsent(url, storeFactory);
    if (!store.isStale()) {
      return store;
    }
    stores.remove(url, store);
    return stores.computeIfAbsent(url, storeFactory);
  }

  @Override
  public void close() {
    stores.clear();
  }
}

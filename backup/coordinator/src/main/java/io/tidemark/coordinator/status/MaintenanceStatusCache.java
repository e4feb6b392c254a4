package io.tidemark.coordinator.status;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.tidemark.api.IncarnationId;
import io.tidemark.archive.checkpoint.CheckpointMirror;
import io.tidemark.archive.window.DamageReports;
import io.tidemark.archive.window.StoredVerification;
import io.tidemark.coordinator.context.StorageCache;
import io.tidemark.coordinator.context.TaskStorage;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.storage.ConditionalWriteProbe;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Function;

/**
 * Reads what the compactors have recorded about a task and how safe its storage is, and caches it.
 * Thread-safe.
 */
final class MaintenanceStatusCache {
  private final StorageCache storages;
  private final Cache<IncarnationId, Optional<String>> damageReports;
  private final Cache<IncarnationId, Optional<Long>> verifiedTimes;
  private final Cache<IncarnationId, Long> earliestTimes;
  private final Cache<IncarnationId, Optional<String>> storageWarnings;

  /** Caches each result for {@code maxAge}, which may be zero. A failure is not cached. */
  MaintenanceStatusCache(StorageCache storages, Duration maxAge) {
    this.storages = storages;
    damageReports = CacheBuilder.newBuilder().expireAfterWrite(maxAge).build();
    storageWarnings = CacheBuilder.newBuilder().expireAfterWrite(maxAge).build();
    earliestTimes = CacheBuilder.newBuilder().expireAfterWrite(maxAge).build();
    verifiedTimes = CacheBuilder.newBuilder().expireAfterWrite(maxAge).build();
  }

  Optional<String> readDamage(TaskRecord task) {
    return readValue(
        damageReports,
        task,
        storage -> new DamageReports(storage.store(), storage.getLayout()).describeDamage());
  }

  Optional<Long> readVerifiedTs(TaskRecord task) {
    return readValue(
        verifiedTimes,
        task,
        storage -> new StoredVerification(storage.store(), storage.getLayout()).readVerifiedTs());
  }

  long readEarliestTs(TaskRecord task) {
    return readValue(earliestTimes, task, TaskStorage::readEarliestTs);
  }

  /** The mirror shows the result of the owner's probe, so this writes nothing. */
  Optional<String> readStorageWarning(TaskRecord task) {
    return readValue(
        storageWarnings,
        task,
        storage ->
            new CheckpointMirror(storage.store(), storage.getLayout()).isMaintained()
                    && storage
                        .store()
                        .mayLoseReplacedObject(storage.getLayout().getCheckpointName())
                ? Optional.of(ConditionalWriteProbe.UNPROTECTED_STORAGE_MESSAGE)
                : Optional.empty());
  }

  /** Unlike {@link Cache#get}, this never waits for an earlier read, which may hang. */
  private <T> T readValue(
      Cache<IncarnationId, T> cache, TaskRecord task, Function<TaskStorage, T> reader) {
    T value = cache.getIfPresent(task.spec().incarnation());
    if (value == null) {
      value = reader.apply(storages.getStorage(task.spec()));
      cache.put(task.spec().incarnation(), value);
    }
    return value;
  }
}

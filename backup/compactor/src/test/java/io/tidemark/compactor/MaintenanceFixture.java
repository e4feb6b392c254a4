package io.tidemark.compactor;

import com.google.common.reflect.Reflection;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.runtime.config.MaintenanceConfig;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.WriteResult;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.io.TempDir;

/** A backup in memory, and maintenance that compacts it in logs of five seconds. */
abstract class MaintenanceFixture {
  static final class ProcessKilledException extends RuntimeException {}

  static final Duration INTERVAL = Duration.ofSeconds(5);

  @TempDir Path directory;
  final InMemoryObjectStore store = new InMemoryObjectStore();
  AgentWrittenBackup source = new AgentWrittenBackup(store, Encryption.NONE, Optional.empty());

  static long getTimestamp(int second) {
    return Timestamps.plus(AgentWrittenBackup.START_TS, Duration.ofSeconds(second));
  }

  final MaintenanceSchedule createSchedule(Duration gracePeriod) {
    return source.createSchedule(
        new MaintenanceConfig(INTERVAL, Duration.ofDays(1), gracePeriod),
        new SortResources(directory, 512 << 10, 2),
        256 << 10);
  }

  /** Returns a maintainer without a grace period. */
  final BackupMaintainer createMaintainer() {
    return createSchedule(Duration.ZERO).maintainer();
  }

  /** Compacts the log and deletes its segments. */
  final void compactLog() {
    createMaintainer().collectGarbage(createMaintainer().compactLog(source.openBackup()));
  }

  /** Stores {@code content} as {@code name}, or deletes that object if it is null. */
  final void overwriteObject(String name, byte[] content) {
    store.deleteObjects(List.of(name));
    if (content != null) {
      store.putImmutable(name, content);
    }
  }

  final byte[] readObject(String name) {
    return store.getObject(name).orElseThrow().content();
  }

  /**
   * Returns a view of {@code target} that fails each write once {@code remainingWrites} is zero.
   */
  static ObjectStore killAfterWrites(ObjectStore target, AtomicInteger remainingWrites) {
    return Reflection.newProxy(
        ObjectStore.class,
        (_, method, arguments) -> {
          if ((method.getReturnType() == WriteResult.class
                  || method.getName().equals("putImmutable"))
              && remainingWrites.getAndDecrement() <= 0) {
            throw new ProcessKilledException();
          }
          return method.invoke(target, arguments);
        });
  }
}

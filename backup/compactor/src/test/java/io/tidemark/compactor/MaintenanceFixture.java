package io.tidemark.compactor;

import com.google.common.reflect.Reflection;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.StateObject;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointCodec;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.Keyset;
import io.tidemark.archive.encryption.Keysets;
import io.tidemark.archive.proto.Window;
import io.tidemark.archive.window.StoredWindow;
import io.tidemark.catalog.BackupCatalog;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.runtime.config.MaintenanceConfig;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.WriteResult;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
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

  final Keyset createKeyset(String fileName) {
    Path keysetFile = directory.resolve(fileName);
    Keysets.createKeyset(keysetFile);
    return Encryption.load(keysetFile).findKeyset().orElseThrow();
  }

  /** Changes a window without a keyset, which removes its tag. */
  static void editWindow(ObjectStore target, BackupLayout layout, UnaryOperator<Window> edit) {
    StateObject<StoredWindow> object = StoredWindow.openObject(target, layout, Encryption.NONE);
    StateObject.Version<StoredWindow> stored = object.readVersion().orElseThrow();
    object.writeVersion(
        StoredWindow.ofTrusted(edit.apply(stored.value().window())), Optional.of(stored.etag()));
  }

  /** Changes the task in a checkpoint, which needs no key. */
  static void editTask(
      ObjectStore target, BackupLayout layout, UnaryOperator<TaskDescriptor> edit) {
    Checkpoint current = new BackupCatalog(target).readCheckpoint(layout);
    target.deleteObjects(List.of(layout.getCheckpointName()));
    target.putImmutable(
        layout.getCheckpointName(),
        CheckpointCodec.encodeCheckpoint(
            Checkpoint.createSynthetic(
                edit.apply(current.task()), current.publication().orElseThrow())));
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

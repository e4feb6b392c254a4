package io.tidemark.catalog.window;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.Timestamps;
import io.tidemark.api.UnavailableException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.StateObject;
import io.tidemark.archive.encryption.KeysetException;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.archive.format.ChecksumRetries;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.format.SealedFile;
import io.tidemark.archive.keys.WriteKeySelector;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.archive.proto.Window;
import io.tidemark.archive.window.StoredWindow;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.DeletedBackupException;
import io.tidemark.catalog.Inventory;
import io.tidemark.catalog.UnauthenticatedWindow;
import io.tidemark.catalog.Usage;
import io.tidemark.runtime.concurrent.RetryPolicy;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectSummary;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The uploads, window updates and deletes that change a published backup. */
public final class BackupWrites {
  private static final Logger logger = LoggerFactory.getLogger(BackupWrites.class);
  private static final int DELETE_BATCH_SIZE = 1000;
  private static final int PARALLEL_DELETES = 4;
  private static final int READ_BACK_BYTES = 4 << 20;
  private static final int PARALLEL_READ_BACKS = 8;
  static final RetryPolicy RETRY_POLICY =
      // Throttling by S3 can last tens of seconds.
      RetryPolicy.ofBackoff(Duration.ofMillis(20), Duration.ofSeconds(2))
          .withJitter(0.5, 1.5)
          .withTimeout(Duration.ofMinutes(1));

  private BackupWrites() {}

  public static BlockFileWriter createWriter(Backup backup) {
    return new WriteKeySelector(backup::store, backup.layout(), backup.encryption()).createWriter();
  }

  /**
   * Stores {@code file} under a unique name and returns its manifest entry. The objects that it
   * replaces will be deleted, so it is read back first.
   */
  @CanIgnoreReturnValue
  public static FileReference uploadFile(Backup backup, String name, SealedFile file) {
    uploadAndCompare(backup, name, file.content());
    return file.metadata().toReference(name);
  }

  /** Stores {@code content}, and throws {@link DamagedObjectException} unless it reads back. */
  public static void uploadAndCompare(Backup backup, String name, byte[] content) {
    uploadObject(backup, name, content);
    var _ =
        ChecksumRetries.readIntact(
            () -> {
              checkContent(backup.store(), name, content);
              return name;
            });
  }

  public static void uploadObject(Backup backup, String name, byte[] content) {
    RETRY_POLICY.runWithRetries(() -> backup.store().putImmutable(name, content));
  }

  private static void checkContent(ObjectStore store, String name, byte[] expected) {
    boolean isEqual =
        IntStream.iterate(0, offset -> offset < expected.length, offset -> offset + READ_BACK_BYTES)
            .boxed()
            .gather(
                Gatherers.mapConcurrent(
                    PARALLEL_READ_BACKS, offset -> isRangeEqual(store, name, expected, offset)))
            .reduce(true, Boolean::logicalAnd);
    if (!isEqual) {
      throw new DamagedObjectException(name, "differs from its upload");
    }
  }

  private static boolean isRangeEqual(ObjectStore store, String name, byte[] expected, int offset) {
    byte[] stored =
        store
            .getRange(name, offset, READ_BACK_BYTES)
            .orElseThrow(() -> new DamagedObjectException(name, "is missing"));
    int endOffset = Math.min(offset + READ_BACK_BYTES, expected.length);
    return Arrays.equals(stored, 0, stored.length, expected, offset, endOffset);
  }

  /**
   * Applies {@code transition} to the stored window atomically, and returns the resulting backup.
   * After a rejection or an unknown outcome it reads the window back and decides again.
   */
  public static Backup updateWindow(Backup backup, UnaryOperator<Window> transition) {
    applyTransition(backup, transition);
    return reopenBackup(backup);
  }

  /** As {@link #updateWindow}, but does not open the result. */
  public static void applyTransition(Backup backup, UnaryOperator<Window> transition) {
    openWindow(backup)
        .updateValue(RETRY_POLICY, stored -> decideWindow(backup, stored, transition));
  }

  /**
   * Returns {@code backup} with a trusted window, from which times may be given up. It first
   * rebuilds and tags a stored window that the keyset does not authenticate.
   */
  public static Backup authenticateWindow(Backup backup) {
    Backup result =
        backup.isWindowTrusted() ? backup : updateWindow(backup, UnaryOperator.identity());
    if (!result.isWindowTrusted()) {
      throw new UnavailableException(
          backup.layout().getWindowName()
              + " was replaced by a process without this keyset, or of release 0.6.0");
    }
    return result;
  }

  /** Names {@code log} in the window, after finding its objects through the same store. */
  public static Backup addCompactedLog(Backup backup, CompactedLogEntry log) {
    Inventory.checkLog(backup, log);
    return updateWindow(backup, window -> WindowTransitions.addCompactedLog(window, log));
  }

  /** Names {@code snapshot} in the window, after finding its objects through the same store. */
  public static Backup addSnapshot(Backup backup, SnapshotEntry snapshot) {
    Inventory.checkSnapshot(backup, snapshot);
    return updateWindow(backup, window -> WindowTransitions.addSnapshot(window, snapshot));
  }

  /** Returns the same incarnation with its current checkpoint and window. */
  public static Backup reopenBackup(Backup backup) {
    return Backup.open(backup.store(), backup.layout(), backup.encryption());
  }

  private static Optional<StoredWindow> decideWindow(
      Backup backup, Optional<StoredWindow> stored, UnaryOperator<Window> transition) {
    BackupLayout layout = backup.layout();
    Window current =
        stored
            .map(
                found -> found.isTrusted() ? found.window() : rebuildWindow(backup, found.window()))
            .orElseGet(() -> Backup.createInitialWindow(layout, backup.checkpoint()));
    if (current.getIsDeleted()) {
      throw new DeletedBackupException(layout);
    }
    Window next = transition.apply(current);
    if (stored.isEmpty() && next.equals(current)) {
      return stored;
    }
    if (stored.isEmpty() && !current.equals(backup.window())) {
      // A new window would omit the existing logs and snapshots.
      throw new DamagedObjectException(
          layout.getWindowName(), "has been deleted; " + StoredWindow.REPAIR_HINT);
    }
    return Optional.of(StoredWindow.ofTrusted(next));
  }

  private static Window rebuildWindow(Backup backup, Window unauthenticated) {
    Window rebuilt = UnauthenticatedWindow.rebuildWindow(backup, unauthenticated);
    logger.warn(
        "Rebuilt {}, which the keyset did not authenticate. Its earliest time was {} and is now {}",
        backup.layout().getWindowName(),
        Timestamps.format(unauthenticated.getEarliestTs()),
        Timestamps.format(rebuilt.getEarliestTs()));
    // An interrupted deletion can leave logs before the first snapshot.
    return WindowTransitions.raiseEarliestTs(rebuilt, rebuilt.getEarliestTs());
  }

  /**
   * Makes one attempt to replace the window whose ETag is {@code etag}, or to create it if that is
   * empty. Throws {@link UnavailableException} unless storage accepts the write.
   *
   * @param window must not derive from an unauthenticated one
   */
  public static void writeWindow(Backup backup, Window window, Optional<String> etag) {
    openWindow(backup).writeVersion(StoredWindow.ofTrusted(window), etag);
  }

  private static StateObject<StoredWindow> openWindow(Backup backup) {
    if (backup.checkpoint().task().encrypted() && !backup.encryption().isEnabled()) {
      throw new KeysetException(
          "cannot change %s of an encrypted backup without its keyset; pass --encryption-keyset"
              .formatted(backup.layout().getWindowName()));
    }
    return StoredWindow.openObject(backup.store(), backup.layout(), backup.encryption());
  }

  public static Usage deleteObjects(ObjectStore store, Stream<ObjectSummary> objects) {
    return Usage.sumAll(
        objects
            .gather(Gatherers.windowFixed(DELETE_BATCH_SIZE))
            .gather(Gatherers.mapConcurrent(PARALLEL_DELETES, batch -> deleteBatch(store, batch))));
  }

  private static Usage deleteBatch(ObjectStore store, List<ObjectSummary> batch) {
    store.deleteObjects(Lists.transform(batch, ObjectSummary::name));
    return Usage.sumAll(batch.stream().map(Usage::of));
  }
}

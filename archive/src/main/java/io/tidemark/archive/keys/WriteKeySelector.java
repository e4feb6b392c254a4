package io.tidemark.archive.keys;

import com.google.common.util.concurrent.RateLimiter;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.Keyset;
import io.tidemark.archive.encryption.KeysetException;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.archive.proto.KeyRecord;
import io.tidemark.archive.storage.ObjectStore;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a process encrypt objects only with a key that their incarnation permits. It reads the key
 * record on first use, before each refusal, and every 30 seconds in the background. Thread-safe.
 */
public final class WriteKeySelector {
  private static final Logger logger = LoggerFactory.getLogger(WriteKeySelector.class);
  private static final double REFRESHES_PER_SECOND = 1.0 / 30;

  private final Supplier<ObjectStore> storeSupplier;
  private final BackupLayout layout;
  private final Encryption encryption;
  private final RateLimiter refreshLimiter = RateLimiter.create(REFRESHES_PER_SECOND);
  private volatile boolean hasReadRecord;

  /** Kept if the object disappears, which must not permit every key. */
  private volatile @Nullable KeyRecord lastRecord;

  public WriteKeySelector(
      Supplier<ObjectStore> storeSupplier, BackupLayout layout, Encryption encryption) {
    this.storeSupplier = storeSupplier;
    this.layout = layout;
    this.encryption = encryption;
  }

  /**
   * Returns a writer for one object, which keeps its key even if the keyset file changes.
   *
   * @throws KeysetException if the keyset is unreadable, or its primary key is not permitted
   * @throws UnavailableException if storage has neither the key record nor the checkpoint
   */
  public BlockFileWriter createWriter() {
    Optional<Keyset> keyset = encryption.findKeyset();
    keyset.ifPresent(this::checkPrimaryKey);
    return new BlockFileWriter(
        layout.incarnation(), keyset.isPresent() ? keyset.get() : encryption);
  }

  /** Throws what {@link #createWriter} would. */
  public void checkKey() {
    encryption.findKeyset().ifPresent(this::checkPrimaryKey);
  }

  private void checkPrimaryKey(Keyset keyset) {
    boolean isRefreshDue = refreshLimiter.tryAcquire();
    if (!hasReadRecord || findRefusingRecord(keyset).isPresent()) {
      readRecord();
    } else if (isRefreshDue) {
      Thread.startVirtualThread(this::refreshRecord);
    }
    Optional<KeyRecord> refusing = findRefusingRecord(keyset);
    if (refusing.isPresent()) {
      throw new KeysetException(
          "the primary key %s of keyset %s is not among the keys %s that task '%s' permits; install the task's keyset, or run 'tidemark keyset add'"
              .formatted(
                  keyset.getPrimaryKeyId(),
                  keyset.getFile(),
                  KeyRecordStore.listPermittedKeyIds(refusing.get()),
                  layout.task()));
    }
  }

  private Optional<KeyRecord> findRefusingRecord(Keyset keyset) {
    return Optional.ofNullable(lastRecord)
        .filter(record -> !openRecordStore().permitsPrimaryKey(record, keyset));
  }

  /** An absent record permits every key, so it counts only in a location with the incarnation. */
  private void readRecord() {
    ObjectStore store = storeSupplier.get();
    Optional<KeyRecord> stored = new KeyRecordStore(store, layout).readRecord();
    if (stored.isEmpty() && !hasReadRecord && !store.containsObject(layout.getCheckpointName())) {
      throw new UnavailableException(
          "cannot check the keyset, because storage has no %s; check the mount or the S3 endpoint"
              .formatted(layout.getCheckpointName()));
    }
    stored.ifPresent(record -> lastRecord = record);
    hasReadRecord = true;
  }

  private void refreshRecord() {
    try {
      readRecord();
    } catch (TidemarkException e) {
      logger.warn("Keeping the known keys of task {}: {}", layout.task(), e.getMessage());
    }
  }

  private KeyRecordStore openRecordStore() {
    return new KeyRecordStore(storeSupplier.get(), layout);
  }
}

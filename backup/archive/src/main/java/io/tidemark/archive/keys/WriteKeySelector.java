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
 * record on first use, before each refusal, and every 30 seconds in the background. Without a
 * record, it permits the keys of the newest objects. Thread-safe.
 */
public final class WriteKeySelector {
  private static final Logger logger = LoggerFactory.getLogger(WriteKeySelector.class);
  private static final double REFRESHES_PER_SECOND = 1.0 / 30;

  private final Supplier<ObjectStore> storeSupplier;
  private final BackupLayout layout;
  private final Encryption encryption;
  private final RateLimiter refreshLimiter = RateLimiter.create(REFRESHES_PER_SECOND);

  /** Kept if the object disappears. */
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
   * @throws UnavailableException if storage has neither the key record nor an encrypted object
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
    KeyRecord known = lastRecord;
    if (known != null && openRecordStore().permitsPrimaryKey(known, keyset)) {
      if (isRefreshDue) {
        Thread.startVirtualThread(this::refreshRecord);
      }
      return;
    }
    KeyRecord record = loadRecord(keyset, known);
    lastRecord = record;
    if (!openRecordStore().permitsPrimaryKey(record, keyset)) {
      throw new KeysetException(
          "the primary key %s of keyset %s is not among the keys %s that task '%s' permits; install the task's keyset, or run 'tidemark keyset add'"
              .formatted(
                  keyset.getPrimaryKeyId(),
                  keyset.getFile(),
                  KeyRecordStore.listPermittedKeyIds(record),
                  layout.task()));
    }
  }

  private KeyRecord loadRecord(Keyset keyset, @Nullable KeyRecord known) {
    KeyRecordStore records = openRecordStore();
    return records
        .readRecord()
        .or(() -> Optional.ofNullable(known))
        .orElseGet(() -> inferRecord(records, keyset));
  }

  private KeyRecord inferRecord(KeyRecordStore records, Keyset keyset) {
    if (!records.store().containsObject(layout.getCheckpointName())) {
      throw new UnavailableException(
          "cannot check the keyset, because storage has no %s; check the mount or the S3 endpoint"
              .formatted(layout.getCheckpointName()));
    }
    return records
        .inferRecord(keyset)
        .orElseThrow(
            () ->
                new UnavailableException(
                    "task '%s' permits no key until an owner of release 0.5.0 or later records one"
                        .formatted(layout.task())));
  }

  private void refreshRecord() {
    try {
      openRecordStore().readRecord().ifPresent(record -> lastRecord = record);
    } catch (TidemarkException e) {
      logger.warn("Keeping the known keys of task {}: {}", layout.task(), e.getMessage());
    }
  }

  private KeyRecordStore openRecordStore() {
    return new KeyRecordStore(storeSupplier.get(), layout);
  }
}

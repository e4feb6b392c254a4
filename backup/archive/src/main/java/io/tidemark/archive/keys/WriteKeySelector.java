package io.tidemark.archive.keys;

import com.google.common.base.Ticker;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.Keyset;
import io.tidemark.archive.encryption.KeysetException;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.archive.proto.KeyRecord;
import io.tidemark.storage.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a process encrypt objects only with a key that their incarnation permits. It reads the key
 * record on first use, before each refusal, after an idle period, and every 30 seconds in the
 * background. Without a record, it permits the keys of the newest objects. Thread-safe.
 */
public final class WriteKeySelector {
  private static final Logger logger = LoggerFactory.getLogger(WriteKeySelector.class);
  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(30);

  /** A writer waits for the record if no read of it has started for this long. */
  private static final Duration MAX_RECORD_AGE = Duration.ofSeconds(45);

  private final Supplier<ObjectStore> storeSupplier;
  private final BackupLayout layout;
  private final Encryption encryption;
  private final Ticker ticker;
  private final AtomicLong lastReadNanos = new AtomicLong();

  /** Kept if the object disappears. */
  private volatile @Nullable KeyRecord lastRecord;

  public WriteKeySelector(
      Supplier<ObjectStore> storeSupplier, BackupLayout layout, Encryption encryption) {
    this(storeSupplier, layout, encryption, Ticker.systemTicker());
  }

  WriteKeySelector(
      Supplier<ObjectStore> storeSupplier,
      BackupLayout layout,
      Encryption encryption,
      Ticker ticker) {
    this.ticker = ticker;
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

  /**
   * Stops using {@code keyIds} unless a new read of the record permits them. A writer that cannot
   * reach storage learns of them from the node that relays its objects.
   */
  public void recordRetiredKeys(List<Integer> keyIds) {
    KeyRecord known = lastRecord;
    if (known == null) {
      return;
    }
    KeyRecord.Builder next = known.toBuilder();
    next.getKeysBuilderList().stream()
        .filter(key -> keyIds.contains(key.getKeyId()))
        .forEach(key -> key.setRetired(true));
    if (!next.build().equals(known)) {
      lastRecord = next.build();
    }
  }

  private void checkPrimaryKey(Keyset keyset) {
    if (lastRecord != null) {
      refreshIfDue();
    }
    KeyRecord known = lastRecord;
    if (known != null && openRecordStore().permitsPrimaryKey(known, keyset)) {
      return;
    }
    KeyRecord record = loadRecord(keyset, known);
    lastReadNanos.set(ticker.read());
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

  private void refreshIfDue() {
    long readNanos = lastReadNanos.get();
    long nowNanos = ticker.read();
    if (nowNanos - readNanos >= MAX_RECORD_AGE.toNanos()) {
      refreshRecord();
      lastReadNanos.set(ticker.read());
    } else if (nowNanos - readNanos >= REFRESH_INTERVAL.toNanos()
        && lastReadNanos.compareAndSet(readNanos, nowNanos)) {
      Thread.startVirtualThread(this::refreshRecord);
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

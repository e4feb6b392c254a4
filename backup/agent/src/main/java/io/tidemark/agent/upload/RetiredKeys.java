package io.tidemark.agent.upload;

import com.google.common.base.Ticker;
import com.google.protobuf.ByteString;
import io.tidemark.api.TidemarkException;
import io.tidemark.archive.encryption.KeyId;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.keys.KeyRecordStore;
import io.tidemark.archive.proto.RecordedKey;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A recent list of the keys that an incarnation has retired. It needs no keyset. Thread-safe. */
final class RetiredKeys {
  private static final Logger logger = LoggerFactory.getLogger(RetiredKeys.class);
  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(30);
  private static final Duration MAX_AGE = Duration.ofSeconds(45);

  private record Version(List<Integer> keyIds, long readNanos) {}

  private final Supplier<KeyRecordStore> records;
  private final Ticker ticker;
  private final AtomicBoolean isRefreshing = new AtomicBoolean();
  private volatile Version version;

  RetiredKeys(Supplier<KeyRecordStore> records, Ticker ticker) {
    this.records = records;
    this.ticker = ticker;
    version = new Version(List.of(), ticker.read() - MAX_AGE.toNanos());
  }

  /** Returns whether the block file {@code content} is encrypted with one of {@code keyIds}. */
  static boolean usesAnyKey(ByteString content, List<Integer> keyIds) {
    return KeyId.findInCiphertext(
            content.substring(0, Math.min(content.size(), KeyId.PREFIX_BYTES)).toByteArray())
        .filter(keyId -> keyIds.contains((int) keyId.value()))
        .isPresent();
  }

  /** Returns the IDs as of at most 45 s ago, or throws if storage does not answer. */
  List<Integer> listKeyIds() {
    long ageNanos = ticker.read() - version.readNanos();
    if (ageNanos >= MAX_AGE.toNanos()) {
      readKeyIds();
    } else if (ageNanos >= REFRESH_INTERVAL.toNanos() && isRefreshing.compareAndSet(false, true)) {
      Thread.startVirtualThread(this::refreshKeyIds);
    }
    return version.keyIds();
  }

  private void refreshKeyIds() {
    try {
      readKeyIds();
    } catch (TidemarkException e) {
      logger.debug("Cannot refresh the retired keys: {}", e.getMessage());
    } finally {
      isRefreshing.set(false);
    }
  }

  /** A missing or damaged record keeps the known IDs, because it must not stop the backup. */
  private void readKeyIds() {
    long startNanos = ticker.read();
    List<Integer> keyIds = version.keyIds();
    try {
      keyIds =
          records
              .get()
              .readRecord()
              .map(
                  record ->
                      record.getKeysList().stream()
                          .filter(RecordedKey::getRetired)
                          .map(RecordedKey::getKeyId)
                          .toList())
              .orElse(keyIds);
    } catch (DamagedObjectException e) {
      logger.warn("Keeping the known retired keys: {}", e.getMessage());
    }
    version = new Version(keyIds, startNanos);
  }
}

package io.tidemark.archive.keys;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.KeyId;
import io.tidemark.archive.encryption.Keyset;
import io.tidemark.archive.encryption.KeysetException;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.proto.KeyRecord;
import io.tidemark.storage.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * The encrypted copy of an incarnation's retention, in its key record. The checkpoint's retention
 * is in clear, so it may only lengthen this one. An empty retention keeps everything.
 */
public record SealedRetention(ObjectStore store, BackupLayout layout, Keyset keyset) {
  public static final long UNLIMITED_MILLIS = Long.MAX_VALUE;

  /** Returns the retention that keeps more history. */
  public static Optional<Duration> selectLonger(
      Optional<Duration> first, Optional<Duration> second) {
    return toMillis(first) >= toMillis(second) ? first : second;
  }

  /** Returns empty if the retention is unlimited, or {@code keyset} authenticates none. */
  public Optional<Duration> readRetention() {
    return readMillis().filter(millis -> millis != UNLIMITED_MILLIS).map(Duration::ofMillis);
  }

  /**
   * Replaces the sealed retention. It does nothing without a key record.
   *
   * @throws KeysetException if {@code keyset} has no permitted key
   */
  public void writeRetention(Optional<Duration> retention) {
    openRecords()
        .updateRecord(
            record -> {
              if (record.getKeysCount() > 0 && listUsableKeyIds(record).isEmpty()) {
                throw new KeysetException(
                    "cannot record the retention: keyset %s has none of the keys %s that task '%s' permits; install the task's keyset"
                        .formatted(
                            keyset.getFile(),
                            KeyRecordStore.listPermittedKeyIds(record),
                            layout.task()));
              }
              return sealMillis(record, toMillis(retention));
            });
  }

  /** Seals {@code retention} unless one is sealed, and moves that one off a retired key. */
  public void restoreRetention(Optional<Duration> retention) {
    openRecords()
        .updateRecord(
            record -> sealMillis(record, decryptMillis(record).orElse(toMillis(retention))));
  }

  /** As {@link #restoreRetention} with the retention of {@code source}, if it has sealed one. */
  public void copyRetention(SealedRetention source) {
    openRecords()
        .updateRecord(
            record ->
                decryptMillis(record)
                    .or(source::readMillis)
                    .map(millis -> sealMillis(record, millis))
                    .orElse(record));
  }

  /**
   * Returns empty if {@code keyset} authenticates no retention, and {@link #UNLIMITED_MILLIS} if it
   * is unlimited.
   */
  public Optional<Long> readMillis() {
    try {
      return openRecords().readRecord().flatMap(this::decryptMillis);
    } catch (DamagedObjectException _) {
      // A restore must not depend on the key record.
      return Optional.empty();
    }
  }

  private Optional<Long> decryptMillis(KeyRecord record) {
    return keyset
        .tryDecrypt(record.getRetention().toByteArray(), getAssociatedData())
        .map(Longs::fromByteArray);
  }

  /** Uses the oldest permitted key, which every keyset has during a rotation. */
  private KeyRecord sealMillis(KeyRecord record, long millis) {
    List<KeyId> keyIds = listUsableKeyIds(record);
    boolean isSealed =
        decryptMillis(record).equals(Optional.of(millis))
            && KeyId.findInCiphertext(record.getRetention().toByteArray()).stream()
                .allMatch(keyIds::contains);
    if (isSealed || keyIds.isEmpty()) {
      return record;
    }
    byte[] ciphertext =
        keyset
            .withPrimaryKey(keyIds.getFirst())
            .encrypt(Longs.toByteArray(millis), getAssociatedData());
    return record.toBuilder().setRetention(ByteString.copyFrom(ciphertext)).build();
  }

  private List<KeyId> listUsableKeyIds(KeyRecord record) {
    return openRecords().listPermittedKeyIds(record, keyset);
  }

  private static long toMillis(Optional<Duration> retention) {
    return retention.map(Duration::toMillis).orElse(UNLIMITED_MILLIS);
  }

  private byte[] getAssociatedData() {
    return (layout.incarnation() + "/retention").getBytes(UTF_8);
  }

  private KeyRecordStore openRecords() {
    return new KeyRecordStore(store, layout);
  }
}

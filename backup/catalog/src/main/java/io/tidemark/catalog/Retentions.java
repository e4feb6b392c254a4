package io.tidemark.catalog;

import com.google.common.primitives.Longs;
import io.tidemark.archive.encryption.Keyset;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.keys.KeyRecordStore;
import io.tidemark.archive.window.WindowContents;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Optional;

/** Decides which retention of a backup can be trusted. */
public final class Retentions {
  private Retentions() {}

  /**
   * Returns the retention that no edit of the checkpoint can shorten: zero without encryption, and
   * empty if it is unlimited or the keyset authenticates none.
   */
  public static Optional<Duration> readMinRetention(Backup backup) {
    return backup.encryption().isEnabled()
        ? findAuthenticatedMillis(backup).flatMap(WindowContents::toRetention)
        : Optional.of(Duration.ZERO);
  }

  /** Returns the retention that keeps more history. An empty one keeps everything. */
  public static Optional<Duration> selectLonger(
      Optional<Duration> first, Optional<Duration> second) {
    return WindowContents.toMillis(first) >= WindowContents.toMillis(second) ? first : second;
  }

  /** Returns the {@code retention_millis} that the keyset of {@code backup} authenticates. */
  public static Optional<Long> findAuthenticatedMillis(Backup backup) {
    return backup
        .encryption()
        .findKeyset()
        .flatMap(
            keyset ->
                backup.isWindowTrusted() && backup.window().hasRetentionMillis()
                    ? Optional.of(backup.window().getRetentionMillis())
                    : findMillisInKeyRecord(backup, keyset));
  }

  /** Release 0.6.0 encrypted the retention into the key record. */
  private static Optional<Long> findMillisInKeyRecord(Backup backup, Keyset keyset) {
    byte[] associatedData =
        (backup.layout().incarnation() + "/retention").getBytes(StandardCharsets.UTF_8);
    try {
      return new KeyRecordStore(backup.store(), backup.layout())
          .readRecord()
          .flatMap(record -> keyset.tryDecrypt(record.getRetention().toByteArray(), associatedData))
          .map(Longs::fromByteArray);
    } catch (DamagedObjectException _) {
      return Optional.empty(); // A restore must not depend on the key record.
    }
  }
}

package io.tidemark.catalog;

import io.tidemark.archive.keys.SealedRetention;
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
    return backup
        .encryption()
        .findKeyset()
        .map(keyset -> new SealedRetention(backup.store(), backup.layout(), keyset).readRetention())
        .orElse(Optional.of(Duration.ZERO));
  }
}

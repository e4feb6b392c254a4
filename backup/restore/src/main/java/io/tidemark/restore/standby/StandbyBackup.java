package io.tidemark.restore.standby;

import com.google.common.primitives.Longs;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.proto.Pin;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.BackupCatalog;
import io.tidemark.catalog.BackupLocation;
import io.tidemark.catalog.Descendants;
import io.tidemark.catalog.window.BackupWrites;
import io.tidemark.catalog.window.Succession;
import io.tidemark.catalog.window.WindowTransitions;
import io.tidemark.registry.standby.StandbyRecord;
import io.tidemark.registry.standby.StandbySpec;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import java.time.Duration;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The incarnation that a standby follows, in one storage. Thread-safe. */
record StandbyBackup(ObjectStore store, BackupLocation location, Encryption encryption)
    implements AutoCloseable {
  /** How much longer than its retention a backup keeps the history of a silent standby. */
  private static final Duration PIN_LIFETIME = Duration.ofDays(1);

  private static final Logger logger = LoggerFactory.getLogger(StandbyBackup.class);

  static StandbyBackup open(StandbyRecord record) {
    return open(record, record.spec().storageUrl());
  }

  static StandbyBackup open(StandbyRecord record, String storageUrl) {
    return open(record.spec(), record.incarnation(), storageUrl);
  }

  static StandbyBackup open(StandbySpec spec, IncarnationId incarnation, String storageUrl) {
    Encryption encryption = Encryption.load(spec.getKeysetFile());
    var layout = new BackupLayout(spec.task(), incarnation);
    return new StandbyBackup(
        ObjectStores.open(storageUrl),
        new BackupLocation(storageUrl, layout, spec.getKeysetFile()),
        encryption);
  }

  Backup openBackup() {
    return Backup.open(store, location.layout(), encryption);
  }

  Backup openIncarnation(IncarnationId incarnation) {
    return Backup.open(store, new BackupLayout(location.layout().task(), incarnation), encryption);
  }

  Checkpoint readCheckpoint() {
    return new BackupCatalog(store).readCheckpoint(location.layout());
  }

  Succession getSuccession() {
    return new Succession(store, location.layout(), encryption);
  }

  /** Moves the expiring pin to the applied time. */
  void renewPin(StandbyRecord record, long currentTs) {
    setPin(record, OptionalLong.of(Timestamps.plus(currentTs, PIN_LIFETIME)));
  }

  void pinPermanently(StandbyRecord record) {
    setPin(record, OptionalLong.empty());
  }

  private void setPin(StandbyRecord record, OptionalLong expiryTs) {
    Backup backup = openBackup();
    Pin.Builder pin =
        Descendants.createPin(
            record.spec().deriveChildId(),
            Longs.max(
                record.appliedTs(), record.spec().seedTs(), backup.checkpoint().task().startTs()))
            .toBuilder();
    expiryTs.ifPresent(pin::setExpiryTs);
    BackupWrites.applyTransition(
        backup, window -> WindowTransitions.setStandbyPin(window, pin.build()));
  }

  /** Removes the pins of {@code holder}, except a permanent one at {@code keptTs}. */
  void removePins(IncarnationId holder, long keptTs) {
    BackupWrites.applyTransition(
        openBackup(),
        window ->
            WindowTransitions.removePins(
                window,
                window.getPinsList().stream()
                    .filter(pin -> pin.getChild().equals(holder.value()))
                    .filter(pin -> pin.hasExpiryTs() || pin.getRestoredTs() != keptTs)
                    .toList()));
  }

  /** Releases the hold of a standby that has no child. It succeeds without the storage. */
  static void tryRemovePins(StandbyRecord record) {
    try (StandbyBackup backup = open(record)) {
      backup.removePins(record.spec().deriveChildId(), /* keptTs= */ 0);
    } catch (TidemarkException e) {
      logger.warn("The backup keeps the standby's pin until it expires: {}", e.getMessage());
    }
  }

  @Override
  public void close() {
    store.close();
  }
}

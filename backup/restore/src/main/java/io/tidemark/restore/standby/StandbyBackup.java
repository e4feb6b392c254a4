package io.tidemark.restore.standby;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.ParentLink;
import io.tidemark.archive.checkpoint.Successor;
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
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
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

  /**
   * Where the incarnation of a successor continues this one.
   *
   * @param hasBase false once it has given up its first times, so no standby can go on in it
   */
  record SuccessorBase(long baseTs, boolean hasBase) {}

  /** Throws {@link StandbyBlockedException} unless the child continues {@code ranges}. */
  SuccessorBase readSuccessorBase(IncarnationId childId, KeyRanges ranges) {
    Backup child;
    try {
      child = openIncarnation(childId);
    } catch (DamagedBackupException e) {
      throw new StandbyBlockedException(
          StandbyRecord.Reason.SOURCE_STALLED,
          "incarnation %s succeeds the source, and cannot be read yet: %s"
              .formatted(childId, e.getMessage()));
    }
    ParentLink link = child.getParentLink();
    if (!link.incarnation().equals(location.layout().incarnation())
        || !ranges.subtract(child.readTaskRanges()).isEmpty()) {
      throw StandbyBlockedException.forMissingSeed(
          "incarnation %s does not continue the standby's ranges".formatted(childId));
    }
    if (child.dependsOnParent()) {
      var _ = child.openParent(); // Authenticates the link.
    }
    return new SuccessorBase(link.restoredTs(), child.dependsOnParent());
  }

  /** Moves the pin to the applied time. Only the pin of a child that exists has no expiry. */
  void renewPin(StandbyRecord record, long currentTs) {
    setPin(openBackup(), record, currentTs);
  }

  /** Pins the start of each later incarnation that the standby has yet to read. */
  void renewSuccessorPins(StandbyRecord record, long currentTs) {
    listSuccessors(record).forEach(successor -> setPin(successor, record, currentTs));
  }

  private static void setPin(Backup backup, StandbyRecord record, long currentTs) {
    Pin pin =
        Descendants.createPin(
                record.spec().deriveChildId(),
                Longs.max(
                    record.appliedTs(),
                    record.spec().seedTs(),
                    backup.checkpoint().task().startTs()))
            .toBuilder()
            .setExpiryTs(Timestamps.plus(currentTs, PIN_LIFETIME))
            .build();
    BackupWrites.applyTransition(backup, window -> WindowTransitions.setStandbyPin(window, pin));
  }

  /** Returns the chain of successors, up to the standby's own or one that cannot be read. */
  private List<Backup> listSuccessors(StandbyRecord record) {
    Set<IncarnationId> visited = Sets.newHashSet(record.spec().deriveChildId());
    List<Backup> successors = new ArrayList<>();
    try {
      for (Optional<Successor> next = getSuccession().readSuccessor();
          next.isPresent() && visited.add(next.get().child()); ) {
        Backup child = openIncarnation(next.get().child());
        successors.add(child);
        next = new Succession(store, child.layout(), encryption).findSuccessor(child.checkpoint());
      }
    } catch (DamagedBackupException _) {
      // An incarnation that has published nothing has no window to pin.
    }
    return successors;
  }

  /** Removes the standby's pins, except the permanent one of its child at {@code keptTs}. */
  void removePins(StandbyRecord record, long keptTs) {
    String holder = record.spec().deriveChildId().value();
    for (Backup backup : Iterables.concat(List.of(openBackup()), listSuccessors(record))) {
      BackupWrites.applyTransition(
          backup,
          window ->
              WindowTransitions.removePins(
                  window,
                  window.getPinsList().stream()
                      .filter(pin -> pin.getChild().equals(holder))
                      .filter(pin -> pin.hasExpiryTs() || pin.getRestoredTs() != keptTs)
                      .toList()));
    }
  }

  /** As {@link #removePins}, but it succeeds without the storage. {@code keptTs} can be 0. */
  static void tryRemovePins(StandbyRecord record, long keptTs) {
    try (StandbyBackup backup = open(record)) {
      backup.removePins(record, keptTs);
    } catch (TidemarkException e) {
      logger.warn("The backup keeps the standby's pin until it expires: {}", e.getMessage());
    }
  }

  @Override
  public void close() {
    store.close();
  }
}

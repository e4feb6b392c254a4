package io.tidemark.restore.driver;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.checkpoint.ParentLink;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.Keyset;
import io.tidemark.archive.encryption.KeysetException;
import io.tidemark.archive.keys.KeyRecordStore;
import io.tidemark.archive.keys.PlaintextGuard;
import io.tidemark.archive.keys.TaskKeyRecords;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.BackupCatalog;
import io.tidemark.catalog.BackupLocation;
import io.tidemark.catalog.Retentions;
import io.tidemark.catalog.window.IncarnationTerminator;
import io.tidemark.catalog.window.Pins;
import io.tidemark.registry.task.RestoreReservation;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.restore.read.RecoveryPoint;
import io.tidemark.runtime.text.Durations;
import io.tidemark.storage.ConditionalWriteProbe;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The child incarnation with which a restore continues its backup. Each step is idempotent.
 *
 * @param retention the parent's, or null to keep everything
 * @param keysetPath null for no encryption
 */
public record Continuation(
    IncarnationId child,
    String storageUrl,
    TaskName task,
    @Nullable Duration retention,
    @Nullable String keysetPath) {
  private static final Logger logger = LoggerFactory.getLogger(Continuation.class);

  /** Chooses the settings of a new child of {@code parent}. */
  public static Continuation planChild(
      IncarnationId child, Backup parent, BackupLocation location) {
    // Anyone who can write to the storage can clear the checkpoint's flag, so the keyset decides.
    Path keysetFile = location.keysetFile();
    if (keysetFile == null) {
      new PlaintextGuard(parent.store())
          .checkNoEncryptedIncarnation(
              location.layout().task(),
              "restore without --continue-backup, and then start a task with --encryption-keyset");
    } else {
      TaskKeyRecords.readRecords(parent.store(), location.layout().task())
          .checkPrimaryKey(parent.encryption().findKeyset().orElseThrow());
    }
    return new Continuation(
        child,
        location.storageUrl(),
        location.layout().task(),
        chooseRetention(parent).orElse(null),
        keysetFile == null ? null : keysetFile.toString());
  }

  private static Optional<Duration> chooseRetention(Backup parent) {
    Optional<Duration> stated = parent.checkpoint().task().retention();
    Optional<Duration> retention =
        Retentions.selectLonger(stated, Retentions.readMinRetention(parent));
    if (!retention.equals(stated)) {
      logger.warn(
          "The checkpoint of incarnation {} states a retention of {}, which the keyset does not authenticate. The new task's retention is {}; change it with 'tidemark task update'",
          parent.layout().incarnation(),
          Durations.formatDuration(stated.orElseThrow()),
          retention.map(Durations::formatDuration).orElse("unlimited"));
    }
    return retention;
  }

  /**
   * Throws {@link InvalidInputException} unless {@code location} has the child's storage and
   * keyset. The child reads its base from its own storage, so the restore must prove it there.
   */
  void checkLocation(BackupLocation location) {
    if (!storageUrl.equals(location.storageUrl())
        || !Objects.equals(keysetPath, Objects.toString(location.keysetFile(), null))) {
      throw new InvalidInputException(
          "the restore in progress continues its backup with --storage %s and %s; resume it with the same, or erase it with --abort and run the command again"
              .formatted(
                  storageUrl,
                  keysetPath == null ? "no keyset" : "--encryption-keyset " + keysetPath));
    }
  }

  /** Throws {@link InvalidInputException} unless a child could read {@code point} as its base. */
  static void checkBase(RecoveryPoint point) {
    if (point.backup().isWindowPinned()) {
      throw new InvalidInputException(
          "cannot continue the backup: %s is provable only around damaged objects; restore without --continue-backup, and then start a new task"
              .formatted(Timestamps.format(point.timestamp())));
    }
  }

  /** Throws if {@code task start} would refuse {@code store}. It writes only probe objects. */
  public void checkStorage(ObjectStore store) {
    ConditionalWriteProbe.checkStorage(store, new BackupLayout(task, child).getRootDirectory());
  }

  /** Creates the child's checkpoint object, and then pins the restored time in the parent. */
  public void pinBase(RecoveryPoint point, RestoreReservation restore, String clusterId) {
    checkBase(point);
    Backup parent = point.backup();
    ObjectStore store = parent.store();
    BackupLayout layout = new BackupLayout(task, child);
    checkStorage(store);
    var link =
        new ParentLink(
            restore.source(),
            restore.restoredTs(),
            restore.ranges().equals(parent.readTaskRanges()));
    if (keysetPath != null) {
      Keyset keyset = parent.encryption().findKeyset().orElseThrow();
      new KeyRecordStore(store, layout).createRecord(keyset, link);
    }
    Checkpoint checkpoint =
        new CheckpointStore(store, layout)
            .createCheckpoint(
                new TaskDescriptor(
                    task,
                    child,
                    clusterId,
                    restore.restoredTs() + 1,
                    Optional.ofNullable(retention),
                    keysetPath != null,
                    Optional.of(link)));
    if (checkpoint.getState() == CheckpointState.REMOVED) {
      throw new InvalidInputException(
          "incarnation %s, which was to continue the backup, has been closed; run the restore with --abort, and then again"
              .formatted(child));
    }
    Pins.addPin(parent, child, restore.restoredTs());
  }

  public TaskSpec createSpec(KeyRanges ranges, long startTs, int nodeCount) {
    return new TaskSpec(
        task,
        child,
        storageUrl,
        startTs,
        ranges,
        TaskSpec.chooseFlushInterval(nodeCount),
        retention,
        keysetPath,
        TaskSpec.DEFAULT_IDLE_FLUSH_INTERVAL);
  }

  /** Closes the child of an aborted restore, which releases its pin. A failure is only logged. */
  public void tryCloseChild() {
    try {
      closeChild();
    } catch (TidemarkException e) {
      logger.warn(
          "The backup may keep a pin until you run 'tidemark backup close --incarnation {}': {}",
          child,
          e.getMessage());
    }
  }

  void closeChild() {
    var layout = new BackupLayout(task, child);
    try (ObjectStore store = ObjectStores.open(storageUrl)) {
      if (store.containsObject(layout.getCheckpointName())) {
        new IncarnationTerminator(store, layout, loadEncryption())
            .closeIncarnation(new BackupCatalog(store).readCheckpoint(layout));
      }
    }
  }

  /** An abort must also work on a machine without the keyset. */
  private Encryption loadEncryption() {
    try {
      return Encryption.load(keysetPath == null ? null : Path.of(keysetPath));
    } catch (KeysetException e) {
      logger.warn(
          "Incarnation {} keeps its pin until 'tidemark backup delete' runs on it with the keyset: {}",
          child,
          e.getMessage());
      return Encryption.NONE;
    }
  }
}

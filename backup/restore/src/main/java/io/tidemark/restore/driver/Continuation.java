package io.tidemark.restore.driver;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.common.collect.ImmutableMap;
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
import io.tidemark.archive.checkpoint.Destination;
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
import io.tidemark.registry.task.OtherChild;
import io.tidemark.registry.task.RestoreReservation;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.restore.read.RecoveryPoint;
import io.tidemark.runtime.text.Durations;
import io.tidemark.storage.ConditionalWriteProbe;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
 * @param others the children in the task's other destinations
 */
public record Continuation(
    IncarnationId child,
    String storageUrl,
    TaskName task,
    @Nullable Duration retention,
    @Nullable String keysetPath,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<OtherChild> others) {
  private static final Logger logger = LoggerFactory.getLogger(Continuation.class);

  /** Chooses the settings of a new child of {@code parent}. */
  public static Continuation planChild(
      IncarnationId child, Backup parent, BackupLocation location) {
    Path keysetFile = location.keysetFile();
    checkKeys(
        parent.store(),
        location.layout().task(),
        keysetFile == null ? Encryption.NONE : parent.encryption());
    return new Continuation(
        child,
        location.storageUrl(),
        location.layout().task(),
        chooseRetention(parent).orElse(null),
        keysetFile == null ? null : keysetFile.toString(),
        List.of());
  }

  public Continuation withOthers(List<OtherChild> newOthers) {
    return new Continuation(child, storageUrl, task, retention, keysetPath, newOthers);
  }

  /** Anyone who can write to the storage can clear the checkpoint's flag, so the keyset decides. */
  static void checkKeys(ObjectStore store, TaskName task, Encryption encryption) {
    encryption
        .findKeyset()
        .ifPresentOrElse(
            keyset -> TaskKeyRecords.readRecords(store, task).checkPrimaryKey(keyset),
            () ->
                new PlaintextGuard(store)
                    .checkNoEncryptedIncarnation(
                        task,
                        "restore without --continue-backup, and then start a task with --encryption-keyset"));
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
    createChild(point.backup(), child, restore.restoredTs(), restore.ranges(), clusterId);
  }

  /** Creates the child in each other destination, and pins its base if it has one. */
  public void createOtherChildren(RestoreReservation restore, String clusterId) {
    for (OtherChild other : others) {
      Encryption encryption = Encryption.load(keysetPath == null ? null : Path.of(keysetPath));
      IncarnationId id = deriveId(other);
      try (ObjectStore store = ObjectStores.open(other.storageUrl())) {
        if (other.baseTs() != null) {
          createChild(
              Backup.open(store, new BackupLayout(task, other.parent()), encryption),
              id,
              other.baseTs(),
              restore.ranges(),
              clusterId);
        } else {
          encryption
              .findKeyset()
              .ifPresent(new KeyRecordStore(store, new BackupLayout(task, id))::createRecord);
          createCheckpoint(store, id, clusterId, restore.restoredTs(), Optional.empty());
        }
      }
    }
  }

  private void createChild(
      Backup parent, IncarnationId id, long baseTs, KeyRanges ranges, String clusterId) {
    ObjectStore store = parent.store();
    checkStorage(store);
    var link =
        new ParentLink(
            parent.layout().incarnation(), baseTs, ranges.equals(parent.readTaskRanges()));
    if (keysetPath != null) {
      Keyset keyset = parent.encryption().findKeyset().orElseThrow();
      new KeyRecordStore(store, new BackupLayout(task, id)).createRecord(keyset, link);
    }
    createCheckpoint(store, id, clusterId, baseTs, Optional.of(link));
    Pins.addPin(parent, id, baseTs);
  }

  private void createCheckpoint(
      ObjectStore store,
      IncarnationId id,
      String clusterId,
      long afterTs,
      Optional<ParentLink> link) {
    List<Destination> destinations = new ArrayList<>();
    listUrlsByChild().forEach((own, url) -> destinations.add(new Destination(own.value(), url)));
    Checkpoint checkpoint =
        new CheckpointStore(store, new BackupLayout(task, id))
            .createCheckpoint(
                new TaskDescriptor(
                        task,
                        id,
                        clusterId,
                        afterTs + 1,
                        Optional.ofNullable(retention),
                        keysetPath != null,
                        link)
                    .withDestinations(destinations));
    if (checkpoint.getState() == CheckpointState.REMOVED) {
      throw new InvalidInputException(
          "incarnation %s, which was to continue the backup, has been closed; run the restore with --abort, and then again"
              .formatted(id));
    }
  }

  private IncarnationId deriveId(OtherChild other) {
    return OtherChild.deriveId(child, other.parent());
  }

  /** Lists all children in the order of their registration. */
  private Map<IncarnationId, String> listUrlsByChild() {
    Map<IncarnationId, String> urls = new LinkedHashMap<>(Map.of(child, storageUrl));
    urls.putAll(listOtherUrls(/* hasBase= */ true));
    urls.putAll(listSnapshotUrls());
    return urls;
  }

  /** Lists the storage of each child that takes a base snapshot, once the restore has ended. */
  public Map<IncarnationId, String> listSnapshotUrls() {
    return listOtherUrls(/* hasBase= */ false);
  }

  private Map<IncarnationId, String> listOtherUrls(boolean hasBase) {
    return others.stream()
        .filter(other -> (other.baseTs() != null) == hasBase)
        .collect(ImmutableMap.toImmutableMap(this::deriveId, OtherChild::storageUrl));
  }

  /** Returns the settings of each child that has a base, and starts before the first write. */
  public List<TaskSpec> createSpecs(KeyRanges ranges, long startTs, int nodeCount) {
    TaskSpec first = createSpec(ranges, startTs, nodeCount);
    List<TaskSpec> specs = new ArrayList<>(List.of(first));
    listOtherUrls(/* hasBase= */ true)
        .forEach((id, url) -> specs.add(first.createDestination(id, url, startTs)));
    return specs;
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

  /**
   * Closes the children of an aborted restore, which releases their pins. A failure is only logged.
   */
  public void tryCloseChild() {
    listUrlsByChild().forEach(this::tryCloseChild);
  }

  private void tryCloseChild(IncarnationId id, String url) {
    try {
      closeChild(id, url);
    } catch (TidemarkException e) {
      logger.warn(
          "The backup in {} may keep a pin until you run 'tidemark backup close --incarnation {}': {}",
          url,
          id,
          e.getMessage());
    }
  }

  void closeChild() {
    closeChild(child, storageUrl);
  }

  private void closeChild(IncarnationId id, String url) {
    var layout = new BackupLayout(task, id);
    try (ObjectStore store = ObjectStores.open(url)) {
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

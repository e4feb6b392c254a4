package io.tidemark.compactor;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.UnavailableException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointCodec;
import io.tidemark.archive.checkpoint.CheckpointTransitions;
import io.tidemark.archive.checkpoint.ParentLink;
import io.tidemark.archive.checkpoint.Publication;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.manifest.StoredManifest;
import io.tidemark.archive.proto.Pin;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.archive.storage.ObjectStore;
import io.tidemark.archive.storage.ObjectSummary;
import io.tidemark.archive.storage.WriteResult;
import io.tidemark.archive.window.StoredWindow;
import io.tidemark.restore.catalog.Backup;
import io.tidemark.restore.catalog.BackupCatalog;
import io.tidemark.restore.catalog.BackupLocation;
import io.tidemark.restore.catalog.Inventory;
import io.tidemark.restore.catalog.StoredDirectory;
import io.tidemark.restore.catalog.WindowRepair;
import io.tidemark.restore.read.RecoveryPoint;
import io.tidemark.restore.read.RecoveryTarget;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Rebuilds a missing checkpoint object, at the latest time that the other objects prove.
 *
 * <p>The result is always removed. The lost object held the owner's epoch and the state, so any
 * other state could let a deposed owner publish, or undo a removal. It names no cluster and no
 * retention, so maintenance expires nothing.
 */
public final class CheckpointRepairer {
  private static final String UNKNOWN_CLUSTER_ID = "unknown";

  private final ObjectStore store;
  private final BackupLocation location;
  private final BackupLayout layout;
  private final Encryption encryption;

  public CheckpointRepairer(ObjectStore store, BackupLocation location) {
    this.store = store;
    this.location = location;
    layout = location.layout();
    encryption = Encryption.load(location.keysetFile());
  }

  /**
   * Returns the backup with a rebuilt checkpoint, or empty if that object exists. It only reads.
   *
   * @throws DamagedBackupException if the other objects prove no time
   */
  public Optional<Backup> planRepair() {
    if (store.containsObject(layout.getCheckpointName())) {
      return Optional.empty();
    }
    Backup base = openBase();
    var log = LogSurvey.surveyLog(base);
    long provenTs =
        RecoveryPoint.resolveTarget(
                new CheckpointOverlay(
                    store, layout, createCheckpoint(base, log.maxTs(), log), log.endPosition()),
                location,
                new RecoveryTarget.LatestProvable(),
                KeyRanges.ALL)
            .timestamp();
    return Optional.of(
        new Backup(
            store, layout, encryption, createCheckpoint(base, provenTs, log), base.window()));
  }

  /** Creates the checkpoint of {@code planned}, unless the object has appeared meanwhile. */
  public void applyRepair(Backup planned) {
    String name = layout.getCheckpointName();
    switch (store.createObject(name, CheckpointCodec.encodeCheckpoint(planned.checkpoint()))) {
      case WriteResult.Accepted _ -> {}
      case WriteResult.Rejected _ ->
          throw new UnavailableException(name + " exists now; run the command again");
      case WriteResult.Unknown(Exception cause) ->
          throw new UnavailableException(
              "cannot create %s: %s".formatted(name, cause.getMessage()), cause);
    }
  }

  private static Checkpoint createCheckpoint(Backup base, long checkpointTs, LogSurvey log) {
    Checkpoint running =
        Checkpoint.createSynthetic(
            base.checkpoint().task(),
            new Publication(checkpointTs, base.getPublication().snapshot(), log.streams()));
    return CheckpointTransitions.closeCheckpoint(running, running);
  }

  /** Opens the backup with its current window, and a checkpoint at its start time. */
  private Backup openBase() {
    StoredDirectory first =
        StoredDirectory.listDirectories(createBase(0, Optional.empty(), "")).stream()
            .min(Comparator.comparingLong(StoredDirectory::afterTs))
            .orElseThrow(
                () ->
                    new DamagedBackupException(
                        "cannot rebuild %s: the incarnation has no snapshot"
                            .formatted(layout.getCheckpointName())));
    // After a truncation this is later than the task's start, and its snapshot may be gone.
    long startTs = first.afterTs();
    Backup base =
        StoredDirectory.listByPrefix(store, layout.getManifestName(startTs))
            .map(ObjectSummary::name)
            .map(name -> createBase(startTs, Optional.empty(), name))
            .filter(CheckpointRepairer::hasIntactSnapshot)
            .findFirst()
            .map(this::addParent)
            .orElseGet(() -> createBase(startTs, Optional.empty(), ""));
    var view = new CheckpointOverlay(store, layout, base.checkpoint(), Optional.empty());
    try {
      return Backup.open(view, layout, encryption);
    } catch (DamagedObjectException _) {
      return WindowRepair.rebuildWindow(view, layout, encryption).backup();
    }
  }

  /** An empty {@code manifestName} stands for the default one. */
  private Backup createBase(long startTs, Optional<ParentLink> parent, String manifestName) {
    var task =
        new TaskDescriptor(
            layout.task(),
            layout.incarnation(),
            UNKNOWN_CLUSTER_ID,
            startTs,
            Optional.empty(),
            encryption.isEnabled(),
            parent);
    String name = manifestName.isEmpty() ? layout.getManifestName(startTs) : manifestName;
    Checkpoint checkpoint =
        Checkpoint.createSynthetic(
            task, new Publication(startTs, layout.toRelativeName(name), Map.of()));
    return new Backup(
        store, layout, encryption, checkpoint, Backup.createInitialWindow(layout, checkpoint));
  }

  private static boolean hasIntactSnapshot(Backup base) {
    try {
      Inventory.checkSnapshot(base, base.window().getSnapshots(0));
      return true;
    } catch (DamagedBackupException _) {
      return false;
    }
  }

  /** A first snapshot with files has replaced the inherited one, even if the pin remains. */
  private Backup addParent(Backup base) {
    SnapshotEntry snapshot = base.window().getSnapshots(0);
    StoredManifest manifest = base.readSnapshotManifest(snapshot);
    return manifest.hasFiles()
        ? base
        : createBase(
            snapshot.getSnapshotTs(),
            manifest.findParent().or(this::findPinnedParent),
            snapshot.getManifestName());
  }

  /** The manifest of release 0.5.0 names no parent, but that parent has a pin for the child. */
  private Optional<ParentLink> findPinnedParent() {
    for (BackupLayout other : new BackupCatalog(store).listIncarnations(layout.task())) {
      for (Pin pin : listPins(other)) {
        if (pin.getChild().equals(layout.incarnation().value())) {
          return Optional.of(
              new ParentLink(other.incarnation(), pin.getRestoredTs(), /* hasAllRanges= */ false));
        }
      }
    }
    return Optional.empty();
  }

  /** Without its parent, the empty base of a child proves nothing, so damage is safe to skip. */
  private List<Pin> listPins(BackupLayout other) {
    try {
      return StoredWindow.readWindow(store, other)
          .map(stored -> stored.window().getPinsList())
          .orElse(List.of());
    } catch (DamagedObjectException _) {
      return List.of();
    }
  }
}

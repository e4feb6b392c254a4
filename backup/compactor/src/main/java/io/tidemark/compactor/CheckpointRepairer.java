package io.tidemark.compactor;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Timestamps;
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
import io.tidemark.archive.window.StoredWindow;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.BackupCatalog;
import io.tidemark.catalog.BackupLocation;
import io.tidemark.catalog.Inventory;
import io.tidemark.catalog.StoredDirectory;
import io.tidemark.catalog.WindowRepair;
import io.tidemark.restore.read.RecoveryPoint;
import io.tidemark.restore.read.RecoveryTarget;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectSummary;
import io.tidemark.storage.WriteResult;
import java.util.ArrayList;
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

  /**
   * A repair that has not been stored.
   *
   * @param backup has the rebuilt checkpoint
   * @param omissions the damage for which that checkpoint may lack times or the parent. A stored
   *     checkpoint is final, and would hide it.
   */
  public record Plan(Backup backup, List<String> omissions) {
    public Plan discardOmissions() {
      return new Plan(backup, List.of());
    }

    /** Throws {@link DamagedBackupException} if there is an omission. */
    public void checkOmissions() {
      if (!omissions.isEmpty()) {
        throw new DamagedBackupException(
            "a rebuilt checkpoint would give up restorable times:\n  %s\nPut those objects back and repeat the command, or add --discard-unreadable"
                .formatted(String.join("\n  ", omissions)));
      }
    }
  }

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
   * Returns empty if the checkpoint object exists. It only reads.
   *
   * @throws DamagedBackupException if the other objects prove no time
   */
  public Optional<Plan> planRepair() {
    if (store.containsObject(layout.getCheckpointName())) {
      return Optional.empty();
    }
    Backup base = openBase();
    var log = LogBounds.surveyLog(base);
    long provenTs =
        findProvenTs(base, log, log.forkBoundary().map(ForkBoundary::getSafeEndPosition));
    List<String> omissions = new ArrayList<>(log.problems());
    log.forkBoundary()
        .map(boundary -> findProvenTs(base, log, Optional.of(boundary.getConflictPosition())))
        .filter(possibleTs -> possibleTs > provenTs)
        .ifPresent(
            possibleTs ->
                omissions.add(
                    "a changelog has forked, and only the lost checkpoint can tell whether the times from %s to %s were published"
                        .formatted(Timestamps.format(provenTs), Timestamps.format(possibleTs))));
    long maintainedTs = LogBounds.getMaintainedTs(base);
    if (provenTs < maintainedTs) {
      omissions.add(
          "a snapshot or compacted log up to %s is missing or damaged"
              .formatted(Timestamps.format(maintainedTs)));
    }
    findBaseProblem(base).ifPresent(omissions::add);
    Checkpoint checkpoint = createCheckpoint(base, provenTs, log);
    return Optional.of(
        new Plan(new Backup(store, layout, encryption, checkpoint, base.window()), omissions));
  }

  private long findProvenTs(Backup base, LogBounds log, Optional<String> logEndPosition) {
    return RecoveryPoint.resolveTarget(
            new CheckpointOverlay(
                store, layout, createCheckpoint(base, log.maxTs(), log), logEndPosition),
            location,
            new RecoveryTarget.LatestProvable(),
            KeyRanges.ALL)
        .timestamp();
  }

  /** A checkpoint without its parent would let that parent be deleted. */
  private static Optional<String> findBaseProblem(Backup base) {
    SnapshotEntry first = base.window().getSnapshots(0);
    try {
      return base.readSnapshotManifest(first).hasFiles() || base.dependsOnParent()
          ? Optional.empty()
          : Optional.of(
              "%s continues another incarnation, but no window has the pin that names it"
                  .formatted(first.getManifestName()));
    } catch (DamagedObjectException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  /** Creates the checkpoint, unless {@code plan} has omissions or the object has appeared. */
  public void applyRepair(Plan plan) {
    plan.checkOmissions();
    String name = layout.getCheckpointName();
    switch (store.createObject(
        name, CheckpointCodec.encodeCheckpoint(plan.backup().checkpoint()))) {
      case WriteResult.Accepted _ -> {}
      case WriteResult.Rejected _ ->
          throw new UnavailableException(name + " exists now; run the command again");
      case WriteResult.Unknown(Exception cause) ->
          throw new UnavailableException(
              "cannot create %s: %s".formatted(name, cause.getMessage()), cause);
    }
  }

  private static Checkpoint createCheckpoint(Backup base, long checkpointTs, LogBounds log) {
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

  /** If the damaged window had the pin, {@link #findBaseProblem} reports that. */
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

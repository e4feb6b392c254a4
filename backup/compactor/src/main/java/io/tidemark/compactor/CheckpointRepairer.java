package io.tidemark.compactor;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.GroupId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.api.store.ClockStep;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointMirror;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.archive.checkpoint.CheckpointTransitions;
import io.tidemark.archive.checkpoint.EndCause;
import io.tidemark.archive.checkpoint.LostCheckpoint;
import io.tidemark.archive.checkpoint.ParentLink;
import io.tidemark.archive.checkpoint.Publication;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.manifest.StoredManifest;
import io.tidemark.archive.proto.Pin;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.archive.proto.Window;
import io.tidemark.archive.window.StoredWindow;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.BackupCatalog;
import io.tidemark.catalog.BackupLocation;
import io.tidemark.catalog.Inventory;
import io.tidemark.catalog.StoredDirectory;
import io.tidemark.catalog.WindowRepair;
import io.tidemark.restore.read.RecoveryPoint;
import io.tidemark.restore.read.RecoveryTarget;
import io.tidemark.restore.read.VersionHistory;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectSummary;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.Predicate;

/**
 * Repairs a missing, damaged or outdated checkpoint object. The result has the later of two times:
 * that of an intact copy, and the latest one that the other objects prove.
 *
 * <p>No object can show that the lost version was not a removal. So the result is removed, unless
 * it derives from a copy and the task's cluster confirms that it still runs the task. Without a
 * copy it names no cluster and no retention, so maintenance expires nothing.
 */
public final class CheckpointRepairer {
  /**
   * A repair that has not been stored.
   *
   * @param window empty if the repair has not needed the log, or could not read it
   * @param omissions the damage for which {@code checkpoint} may lack times or the parent. A stored
   *     checkpoint is final, and would hide it.
   */
  public record Plan(
      LostCheckpoint lost, Checkpoint checkpoint, Optional<Window> window, List<String> omissions) {
    public Plan discardOmissions() {
      return new Plan(lost, checkpoint, window, List.of());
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

  /** As {@link #planRepair(Predicate)}, without a cluster to ask. */
  public Optional<Plan> planRepair() {
    return planRepair(_ -> false);
  }

  /**
   * Returns empty if the checkpoint object is intact. It only reads.
   *
   * @param isRunByCluster whether the task's cluster confirms that it has not removed the task
   * @throws DamagedBackupException if no copy exists and the other objects prove no time
   */
  public Optional<Plan> planRepair(Predicate<TaskDescriptor> isRunByCluster) {
    return LostCheckpoint.findLoss(store, layout)
        .map(
            lost ->
                lost.copy()
                    .map(copy -> planFromCopy(lost, copy))
                    .orElseGet(() -> planFromLog(lost)))
        .map(plan -> chooseState(plan, isRunByCluster));
  }

  private static Plan chooseState(Plan plan, Predicate<TaskDescriptor> isRunByCluster) {
    Checkpoint checkpoint = plan.checkpoint();
    return checkpoint.getState() == CheckpointState.REMOVED
            || (plan.lost().copy().isPresent()
                && isRunByCluster.test(checkpoint.task())
                && !plan.lost().isRemovalProven())
        ? plan
        : new Plan(plan.lost(), closeCheckpoint(checkpoint), plan.window(), plan.omissions());
  }

  private static Checkpoint closeCheckpoint(Checkpoint checkpoint) {
    return CheckpointTransitions.closeCheckpoint(checkpoint, checkpoint, EndCause.REPAIR);
  }

  private Plan planFromCopy(LostCheckpoint lost, Checkpoint copy) {
    if (lost.hasFinalTime() || (copy.publication().isEmpty() && !mayHavePublished(copy))) {
      return new Plan(lost, copy, Optional.empty(), List.of());
    }
    try {
      return planFromLog(lost);
    } catch (DamagedBackupException e) {
      return new Plan(lost, copy, Optional.empty(), List.of(String.valueOf(e.getMessage())));
    }
  }

  /** The base manifest precedes the first publish, and only the window can have retired it. */
  private boolean mayHavePublished(Checkpoint copy) {
    return store.containsObject(layout.getWindowName())
        || StoredDirectory.listByPrefix(store, layout.getManifestName(copy.task().startTs()))
            .findAny()
            .isPresent();
  }

  private Plan planFromLog(LostCheckpoint lost) {
    Backup base =
        openWindow(
            lost.copy().filter(copy -> copy.publication().isPresent()).orElseGet(this::deriveBase));
    var log = LogBounds.surveyLog(base);
    Plan plan = planWithinBounds(lost, base, log);
    return log.uncheckedBoundary()
        .map(boundary -> planWithinBounds(lost, base, log.withForkBoundary(boundary)))
        .filter(checked -> checked.checkpoint().getBaselineTs() < plan.checkpoint().getBaselineTs())
        .map(checked -> omitUncheckedTimes(checked, plan.checkpoint().getBaselineTs()))
        .orElse(plan);
  }

  private static Plan omitUncheckedTimes(Plan checked, long possibleTs) {
    List<String> omissions = new ArrayList<>(checked.omissions());
    omissions.add(
        "a group has restarted without a leader, and the log does not show whether the times from %s to %s lack part of a transaction; a running cluster uploads that evidence within a minute"
            .formatted(
                Timestamps.format(checked.checkpoint().getBaselineTs()),
                Timestamps.format(possibleTs)));
    return new Plan(checked.lost(), checked.checkpoint(), checked.window(), omissions);
  }

  private Plan planWithinBounds(LostCheckpoint lost, Backup base, LogBounds log) {
    Checkpoint origin = lost.copy().orElse(base.checkpoint());
    // Only a task that continues needs the last offsets, and a fork ends it.
    Map<GroupId, OffsetRange> streams =
        lost.copy().isPresent() && log.forkBoundary().isEmpty()
            ? log.extendStreams(origin.streams())
            : log.streams();
    LongFunction<Checkpoint> raiseCheckpoint =
        checkpointTs ->
            CheckpointTransitions.raiseLostCheckpoint(
                origin,
                new Publication(
                    checkpointTs, base.getPublication().snapshot(), streams, log.lineages()));
    Checkpoint upperBound = raiseCheckpoint.apply(log.maxTs());
    Checkpoint checkpoint =
        addUnknownClockSteps(
            origin,
            raiseCheckpoint.apply(
                findProvenTs(
                    upperBound, log.forkBoundary().map(ForkBoundary::getSafeEndPosition))));
    long provenTs = checkpoint.getBaselineTs();
    List<String> omissions = new ArrayList<>(log.problems());
    log.forkBoundary()
        .map(boundary -> findProvenTs(upperBound, Optional.of(boundary.getConflictPosition())))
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
    if (lost.copy().isEmpty()) {
      findBaseProblem(base).ifPresent(omissions::add);
    }
    // The lost version may have recorded the fork, which no owner may publish across.
    return new Plan(
        lost,
        log.forkBoundary().isPresent() ? closeCheckpoint(checkpoint) : checkpoint,
        Optional.of(base.window()),
        omissions);
  }

  /**
   * Only the checkpoint records the clock steps of a sidecar's backup, so this refuses each wall
   * time for which {@code origin} may lack one. A step can begin long before it is recorded, and
   * only a synchronous mirror is recent.
   */
  private Checkpoint addUnknownClockSteps(Checkpoint origin, Checkpoint raised) {
    long afterTs =
        new CheckpointMirror(store, layout).isMaintained()
            ? origin.getBaselineTs()
            : origin.task().startTs() - 1;
    return VersionHistory.hasVersionRecords(raised) && afterTs < raised.getBaselineTs()
        ? CheckpointTransitions.addClockSteps(
            raised, List.of(new ClockStep(afterTs, raised.getBaselineTs() + 1)))
        : raised;
  }

  private long findProvenTs(Checkpoint upperBound, Optional<String> logEndPosition) {
    return RecoveryPoint.resolveTarget(
            new CheckpointOverlay(store, layout, upperBound, logEndPosition),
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

  /** Stores the checkpoint, unless {@code plan} has omissions or the object has changed. */
  public void applyRepair(Plan plan) {
    plan.checkOmissions();
    plan.lost().storeCheckpoint(plan.checkpoint());
  }

  /** Derives a checkpoint at the start time from the oldest snapshot. */
  private Checkpoint deriveBase() {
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
    return StoredDirectory.listByPrefix(store, layout.getManifestName(startTs))
        .map(ObjectSummary::name)
        .map(name -> createBase(startTs, Optional.empty(), name))
        .filter(CheckpointRepairer::hasIntactSnapshot)
        .findFirst()
        .map(this::addParent)
        .orElseGet(() -> createBase(startTs, Optional.empty(), ""))
        .checkpoint();
  }

  private Backup openWindow(Checkpoint checkpoint) {
    var view = new CheckpointOverlay(store, layout, checkpoint, Optional.empty());
    try {
      return Backup.open(view, layout, encryption);
    } catch (DamagedObjectException _) {
      return WindowRepair.rebuildWindow(view, layout, encryption).backup();
    }
  }

  /** An empty {@code manifestName} stands for the default one. */
  private Backup createBase(long startTs, Optional<ParentLink> parent, String manifestName) {
    var task = TaskDescriptor.createRebuilt(layout, startTs, encryption.isEnabled(), parent);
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

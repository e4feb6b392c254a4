package io.tidemark.compactor;

import com.google.common.collect.Lists;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.archive.proto.Window;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.Descendants;
import io.tidemark.catalog.Inventory;
import io.tidemark.catalog.Retentions;
import io.tidemark.catalog.WindowRepair;
import io.tidemark.catalog.window.BackupWrites;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.StoredObject;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Replaces a window object that is missing, damaged or outdated with a {@link WindowRepair}. */
public final class WindowRepairer {
  /**
   * A repair that has not been stored.
   *
   * @param defect what is wrong with the stored window
   * @param etag of the stored window, or empty if there is none
   * @param omissions the unreadable snapshots and logs that storing the window would give up
   */
  public record Plan(
      String defect, WindowRepair repair, Optional<String> etag, List<String> omissions) {
    /** Returns a plan that gives up the {@link #omissions}. */
    public Plan discardOmissions() {
      return new Plan(defect, repair, etag, List.of());
    }
  }

  private WindowRepairer() {}

  /** Returns empty if the stored window needs no repair. It only reads. */
  public static Optional<Plan> planRepair(
      ObjectStore store, BackupLayout layout, Encryption encryption) {
    // Read first, so that the write fails if the window changes during the listing.
    Optional<String> etag = readEtag(store, layout);
    Optional<String> defect = findDefect(store, layout, encryption, etag.isPresent());
    if (defect.isPresent() && !readEtag(store, layout).equals(etag)) {
      // The listing may have seen a log that follows the newer window.
      return planRepair(store, layout, encryption);
    }
    return defect.map(
        found -> createPlan(found, WindowRepair.rebuildWindow(store, layout, encryption), etag));
  }

  private static Optional<String> readEtag(ObjectStore store, BackupLayout layout) {
    return store.getObject(layout.getWindowName()).map(StoredObject::etag);
  }

  private static Plan createPlan(String defect, WindowRepair repair, Optional<String> etag) {
    Backup backup = repair.backup();
    OmittedObjects omitted = OmittedObjects.inspectWindow(backup);
    List<String> problems = new ArrayList<>(repair.problems());
    omitted.unprovenEnd().ifPresent(problems::add);
    problems.addAll(
        Descendants.describeUnknownChildren(backup.store(), backup.layout(), List.of()));
    return new Plan(defect, new WindowRepair(backup, problems), etag, omitted.directories());
  }

  private static Optional<String> findDefect(
      ObjectStore store, BackupLayout layout, Encryption encryption, boolean isStored) {
    Backup backup;
    try {
      backup = Backup.open(store, layout, encryption);
    } catch (DamagedObjectException _) {
      return Optional.of(isStored ? "damaged" : "missing");
    }
    if (!backup.isWindowTrusted()) {
      return Optional.of("unauthenticated");
    }
    boolean isCopy = store.containsObject(layout.getCopyMarkerName());
    // A round of a copy stores snapshots and logs before the window that names them.
    if (WindowRepair.hasEvidenceOfLaterWindow(backup) && !(isCopy && hasEveryObject(backup))) {
      return Optional.of("outdated");
    }
    // A copy stores its window before its first checkpoint, and cannot continue without it.
    if (!isStored && isCopy) {
      return Optional.of("missing");
    }

    return WindowRepair.listGaps(backup.window()).isEmpty()
        ? Optional.empty()
        : Optional.of("incomplete");
  }

  /** Returns whether storage still has what the window needs, up to the checkpoint. */
  private static boolean hasEveryObject(Backup backup) {
    try {
      backup.window().getSnapshotsList().forEach(entry -> Inventory.checkSnapshot(backup, entry));
      backup.window().getCompactedLogsList().forEach(entry -> Inventory.checkLog(backup, entry));
      return OmittedObjects.inspectWindow(backup).unprovenEnd().isEmpty();
    } catch (DamagedObjectException _) {
      return false;
    }
  }

  /** Throws {@link DamagedBackupException} if {@code plan} has omissions. */
  public static void checkOmissions(Plan plan) {
    if (!plan.omissions().isEmpty()) {
      throw new DamagedBackupException(
          "the rebuilt window omits data that maintenance would then delete, so it is not stored:\n  %s\nPut those objects back and repeat the command, or add --discard-unreadable to give up their times. '--to latest-provable' reads the backup meanwhile"
              .formatted(String.join("\n  ", plan.omissions())));
    }
  }

  /** Stores the window of {@code plan} with one conditional write, unless it has omissions. */
  public static void applyRepair(Plan plan) {
    checkOmissions(plan);
    Backup backup = plan.repair().backup();
    Window.Builder window = backup.window().toBuilder();
    Backup previous = openPrevious(backup);
    window.setMinPinTs(previous.window().getMinPinTs());
    // No manifest has the retention, or says which logs still have their segments.
    Retentions.findAuthenticatedMillis(previous).ifPresent(window::setRetentionMillis);
    Set<Long> logEndTimes =
        Set.copyOf(Lists.transform(window.getCompactedLogsList(), CompactedLogEntry::getUntilTs));
    previous.window().getRetirementsList().stream()
        .filter(retirement -> logEndTimes.contains(retirement.getSegmentsUntilTs()))
        .forEach(window::addRetirements);
    BackupWrites.writeWindow(backup, window.build(), plan.etag());
  }

  /** Returns {@code rebuilt} itself if the stored window is unreadable. */
  private static Backup openPrevious(Backup rebuilt) {
    try {
      return BackupWrites.reopenBackup(rebuilt);
    } catch (DamagedObjectException _) {
      return rebuilt;
    }
  }
}

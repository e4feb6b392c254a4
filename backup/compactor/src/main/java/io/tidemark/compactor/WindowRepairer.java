package io.tidemark.compactor;

import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.storage.ObjectStore;
import io.tidemark.archive.storage.StoredObject;
import io.tidemark.restore.catalog.Backup;
import io.tidemark.restore.catalog.WindowRepair;
import io.tidemark.restore.window.BackupWrites;
import java.util.Optional;

/** Replaces a window object that is missing, damaged or outdated with a {@link WindowRepair}. */
public final class WindowRepairer {
  /**
   * A repair that has not been stored.
   *
   * @param defect what is wrong with the stored window
   * @param etag of the stored window, or empty if there is none
   */
  public record Plan(String defect, WindowRepair repair, Optional<String> etag) {}

  private WindowRepairer() {}

  /** Returns empty if the stored window needs no repair. It only reads. */
  public static Optional<Plan> planRepair(
      ObjectStore store, BackupLayout layout, Encryption encryption) {
    // Read first, so that the write fails if the window changes during the listing.
    Optional<String> etag = store.getObject(layout.getWindowName()).map(StoredObject::etag);
    return findDefect(store, layout, encryption, etag.isPresent())
        .map(
            defect ->
                new Plan(defect, WindowRepair.rebuildWindow(store, layout, encryption), etag));
  }

  private static Optional<String> findDefect(
      ObjectStore store, BackupLayout layout, Encryption encryption, boolean isStored) {
    Backup backup;
    try {
      backup = Backup.open(store, layout, encryption);
    } catch (DamagedObjectException _) {
      return Optional.of(isStored ? "damaged" : "missing");
    }
    if (WindowRepair.hasEvidenceOfLaterWindow(backup)) {
      return Optional.of("outdated");
    }
    return WindowRepair.listGaps(backup.window()).isEmpty()
        ? Optional.empty()
        : Optional.of("incomplete");
  }

  /** Stores the window of {@code plan} with one conditional write. */
  public static void applyRepair(Plan plan) {
    Backup backup = plan.repair().backup();
    BackupWrites.writeWindow(backup, backup.window(), plan.etag());
  }
}

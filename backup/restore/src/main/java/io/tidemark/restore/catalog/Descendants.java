package io.tidemark.restore.catalog;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.IncarnationId;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.archive.checkpoint.ParentLink;
import io.tidemark.archive.proto.Pin;
import io.tidemark.archive.proto.Window;
import io.tidemark.archive.storage.ObjectStore;
import io.tidemark.archive.window.StoredWindow;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Decides from storage which continued incarnations still need their parent. It only reads. */
public final class Descendants {
  private Descendants() {}

  /** Lists the pins that the children of {@code parent} need, without reading its window. */
  public static List<Pin> listNeededPins(ObjectStore store, BackupLayout parent) {
    var catalog = new BackupCatalog(store);
    List<Pin> pins = new ArrayList<>();
    for (BackupLayout child : catalog.listIncarnations(parent.task())) {
      findParentLink(catalog, child)
          .filter(link -> link.incarnation().equals(parent.incarnation()))
          .filter(_ -> needsParent(store, child))
          .ifPresent(link -> pins.add(createPin(child.incarnation(), link.restoredTs())));
    }
    return pins;
  }

  public static Pin createPin(IncarnationId child, long restoredTs) {
    return Pin.newBuilder().setChild(child.value()).setRestoredTs(restoredTs).build();
  }

  /** Returns false only if {@code child} can never read its parent again. Damage proves nothing. */
  public static boolean needsParent(ObjectStore store, BackupLayout child) {
    try {
      return needsParent(
          child,
          new BackupCatalog(store).readCheckpoint(child),
          StoredWindow.readWindow(store, child).map(StoredWindow::window));
    } catch (DamagedBackupException _) {
      return true;
    }
  }

  private static boolean needsParent(
      BackupLayout child, Checkpoint checkpoint, Optional<Window> window) {
    if (checkpoint.publication().isEmpty()) {
      return checkpoint.getState() != CheckpointState.REMOVED;
    }
    return window.map(stored -> holdsBase(stored, child, checkpoint.task().startTs())).orElse(true);
  }

  /** A retirement ends only after the snapshot that replaces the base has been read back. */
  private static boolean holdsBase(Window window, BackupLayout child, long startTs) {
    return !window.getIsDeleted()
        && (window.getSnapshots(0).getSnapshotTs() == startTs
            || window.getRetirementsList().stream()
                .anyMatch(
                    retirement ->
                        retirement.getDirectory().equals(child.getSnapshotDirectory(startTs))));
  }

  private static Optional<ParentLink> findParentLink(BackupCatalog catalog, BackupLayout layout) {
    try {
      return catalog.readCheckpoint(layout).task().parent();
    } catch (DamagedBackupException _) {
      return Optional.empty();
    }
  }
}

package io.tidemark.catalog;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.IncarnationId;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.archive.checkpoint.ParentLink;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.KeysetException;
import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.manifest.StoredManifest;
import io.tidemark.archive.proto.FileFooter;
import io.tidemark.archive.proto.Pin;
import io.tidemark.archive.proto.Window;
import io.tidemark.archive.window.StoredWindow;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectSummary;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Decides from storage which continued incarnations still need their parent. It only reads. */
public final class Descendants {
  private Descendants() {}

  /** Lists the pins that the children of {@code parent} need, without reading its window. */
  public static List<Pin> listNeededPins(
      ObjectStore store, BackupLayout parent, Encryption encryption) {
    var catalog = new BackupCatalog(store);
    List<Pin> pins = new ArrayList<>();
    for (BackupLayout child : catalog.listIncarnations(parent.task())) {
      if (child.equals(parent)) {
        continue;
      }
      Stream.concat(
              findParentLink(catalog, child).stream(),
              findInheritedBase(store, child, encryption)
                  .flatMap(StoredManifest::findParent)
                  .stream())
          .filter(link -> link.incarnation().equals(parent.incarnation()))
          .map(link -> createPin(child.incarnation(), link.restoredTs()))
          .distinct()
          .filter(_ -> needsParent(store, child, encryption))
          .forEach(pins::add);
    }
    return pins;
  }

  /**
   * Describes each incarnation that may be a child that needs {@code parent}, but has neither a
   * readable checkpoint nor one of {@code knownPins}. Such a child may need any time.
   */
  public static List<String> describeUnknownChildren(
      ObjectStore store, BackupLayout parent, List<Pin> knownPins) {
    var catalog = new BackupCatalog(store);
    List<String> descriptions = new ArrayList<>();
    for (BackupLayout other : catalog.listIncarnations(parent.task())) {
      if (other.equals(parent)
          || knownPins.stream()
              .anyMatch(pin -> pin.getChild().equals(other.incarnation().value()))) {
        continue;
      }
      try {
        var _ = catalog.readCheckpoint(other);
      } catch (DamagedBackupException e) {
        if (mayInheritBase(store, other)) {
          descriptions.add(
              "incarnation %s may continue incarnation %s, and %s; put that object back, or delete all of %s if it is not needed"
                  .formatted(
                      other.incarnation(),
                      parent.incarnation(),
                      e.getMessage(),
                      other.getRootDirectory()));
        }
      }
    }
    return descriptions;
  }

  /** An inherited base is an incarnation's oldest snapshot, and has no data files. */
  private static boolean mayInheritBase(ObjectStore store, BackupLayout layout) {
    Optional<String> oldestName =
        store.listObjects(layout.getSnapshotRootDirectory()).findFirst().map(ObjectSummary::name);
    try {
      Optional<Window> window = StoredWindow.readWindow(store, layout).map(StoredWindow::window);
      if (window.filter(Window::getIsDeleted).isPresent()) {
        return false;
      }
      // A later snapshot is no evidence if the window's first one is lost.
      oldestName =
          oldestName.filter(
              name ->
                  window.isEmpty()
                      || name.compareTo(window.get().getSnapshots(0).getManifestName()) <= 0);
    } catch (DamagedObjectException _) {
      // The listing alone decides.
    }
    // In a snapshot's directory, the data files sort first.
    return oldestName.filter(name -> name.endsWith(".snapshot")).isEmpty();
  }

  public static Pin createPin(IncarnationId child, long restoredTs) {
    return Pin.newBuilder().setChild(child.value()).setRestoredTs(restoredTs).build();
  }

  /** Returns false only if {@code child} can never read its parent again. Damage proves nothing. */
  public static boolean needsParent(ObjectStore store, BackupLayout child, Encryption encryption) {
    try {
      Checkpoint checkpoint = new BackupCatalog(store).readCheckpoint(child);
      Optional<StoredWindow> stored = StoredWindow.readWindow(store, child, encryption);
      boolean isDeleted =
          stored.filter(found -> found.isTrusted() && found.window().getIsDeleted()).isPresent();
      // Nothing in clear outweighs a base that storage still has.
      return needsParent(child, checkpoint, stored.map(StoredWindow::window))
          || (!isDeleted && findInheritedBase(store, child, encryption).isPresent());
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
      return Optional.empty(); // See describeUnknownChildren.
    }
  }

  /** Returns a manifest of {@code child} that the keyset authenticates and that has no files. */
  private static Optional<StoredManifest> findInheritedBase(
      ObjectStore store, BackupLayout child, Encryption encryption) {
    if (!encryption.isEnabled()) {
      return Optional.empty();
    }
    String root = child.getSnapshotRootDirectory();
    return store.listDirectories(root).stream()
        .flatMap(directory -> StoredDirectory.listByPrefix(store, root + directory + "/manifest"))
        .flatMap(object -> findManifest(store, child, encryption, object.name()).stream())
        .filter(manifest -> !manifest.hasFiles())
        .findFirst();
  }

  private static Optional<StoredManifest> findManifest(
      ObjectStore store, BackupLayout layout, Encryption encryption, String name) {
    try {
      FileFooter footer = BlockFileReader.download(store, name, encryption).getFooter();
      return footer.hasManifest() && footer.getIncarnation().equals(layout.incarnation().value())
          ? Optional.of(new StoredManifest(store, layout, encryption, footer.getManifest()))
          : Optional.empty();
    } catch (DamagedObjectException | KeysetException _) {
      return Optional.empty(); // An unrelated incarnation can have another keyset, or none.
    }
  }
}

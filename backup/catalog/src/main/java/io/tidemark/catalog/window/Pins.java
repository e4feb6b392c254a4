package io.tidemark.catalog.window;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.IncarnationId;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.KeysetException;
import io.tidemark.archive.proto.Pin;
import io.tidemark.archive.window.StoredWindow;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.Descendants;
import io.tidemark.storage.ObjectStore;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds and removes the pins with which continued incarnations keep their parents' data. */
public final class Pins {
  private static final Logger logger = LoggerFactory.getLogger(Pins.class);

  private Pins() {}

  /**
   * Pins {@code restoredTs} in the window of {@code parent}. The checkpoint object of {@code child}
   * must exist, because only that object can show that the pin is no longer needed.
   *
   * @throws InvalidInputException if the window has given up that time
   */
  public static void addPin(Backup parent, IncarnationId child, long restoredTs) {
    Pin pin = Descendants.createPin(child, restoredTs);
    BackupWrites.applyTransition(parent, window -> WindowTransitions.addPin(window, pin));
  }

  /**
   * Removes the pin of {@code child} from its parent, if it has one that it can never need again.
   * The caller maintains, closes or deletes that child.
   */
  public static void releasePin(ObjectStore store, TaskDescriptor child, Encryption encryption) {
    if (child.parent().isEmpty()) {
      return;
    }
    var parent = new BackupLayout(child.name(), child.parent().get().incarnation());
    try {
      List<Pin> released =
          listStoredPins(store, parent).stream()
              .filter(pin -> pin.getChild().equals(child.incarnation().value()))
              .filter(pin -> !Descendants.needsParent(store, getChild(parent, pin), encryption))
              .toList();
      if (!released.isEmpty()) {
        BackupWrites.applyTransition(
            Backup.open(store, parent, encryption),
            window -> WindowTransitions.removePins(window, released));
      }
    } catch (DamagedBackupException | KeysetException e) {
      // A repair of the parent's window keeps only the pins that are needed.
      logger.warn(
          "Cannot release the pin of incarnation {}: {}", child.incarnation(), e.getMessage());
    }
  }

  /**
   * Lists the needed pins, also those that a lost or outdated window of {@code parent} omits.
   *
   * @throws DamagedBackupException if a child may need a time that no object records
   */
  public static List<Pin> listNeededPins(
      ObjectStore store, BackupLayout parent, Encryption encryption) {
    List<Pin> pins =
        Stream.concat(
                listStoredPins(store, parent).stream()
                    .filter(pin -> isNeeded(store, getChild(parent, pin), encryption)),
                Descendants.listNeededPins(store, parent, encryption).stream())
            .distinct()
            .toList();
    List<String> unknown = Descendants.describeUnknownChildren(store, parent, pins);
    if (!unknown.isEmpty()) {
      throw new DamagedBackupException("no time can be given up: " + unknown.getFirst());
    }
    return pins;
  }

  static List<Pin> listStoredPins(ObjectStore store, BackupLayout parent) {
    return StoredWindow.readWindow(store, parent)
        .map(stored -> stored.window().getPinsList())
        .orElse(List.of());
  }

  /** With a keyset, an unpublished or unauthenticated child keeps its pin until it releases it. */
  private static boolean isNeeded(ObjectStore store, BackupLayout child, Encryption encryption) {
    return Descendants.needsParent(store, child, encryption)
        || (encryption.isEnabled()
            && StoredWindow.readWindow(store, child, encryption)
                .filter(StoredWindow::isTrusted)
                .isEmpty());
  }

  private static BackupLayout getChild(BackupLayout parent, Pin pin) {
    return new BackupLayout(parent.task(), new IncarnationId(pin.getChild()));
  }
}

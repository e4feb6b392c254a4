package io.tidemark.catalog;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.proto.Window;
import io.tidemark.archive.window.StoredWindow;
import io.tidemark.storage.ObjectStore;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the checkpoint and the window that make up a {@link Backup}. */
public final class BackupLoader {
  private static final Logger logger = LoggerFactory.getLogger(BackupLoader.class);

  /** One command opens a backup many times. */
  private static final Set<String> REPORTED_WINDOWS = ConcurrentHashMap.newKeySet();

  private BackupLoader() {}

  static Backup openBackup(ObjectStore store, BackupLayout layout, Encryption encryption) {
    // The window is read first: it never extends past the checkpoint that was current at the time.
    Optional<StoredWindow> stored = StoredWindow.readWindow(store, layout, encryption);
    Backup initial = openWithInitialWindow(store, layout, encryption);
    if (stored.isPresent()) {
      if (!stored.get().isTrusted()) {
        Backup view = UnauthenticatedWindow.createView(initial, stored.get().window());
        if (REPORTED_WINDOWS.add(store.getUrl() + layout.getWindowName())) {
          logger.warn(
              "The keyset does not authenticate {}: release 0.6.0 or earlier wrote it, the backup was moved, it was edited, or this is another keyset. Every time that storage still has is used. The compactor or 'tidemark backup repair' authenticates it",
              layout.getWindowName());
        }
        return view;
      }
      if (stored.get().window().getIsDeleted()) {
        throw new DeletedBackupException(layout);
      }
      return initial.withWindow(stored.get().window());
    }
    if (!WindowRepair.hasEvidenceOfLaterWindow(initial)) {
      return initial;
    }
    if (StoredWindow.readWindow(store, layout).isEmpty()) {
      throw new DamagedObjectException(
          layout.getWindowName(), "is missing; " + StoredWindow.REPAIR_HINT);
    }
    // The first maintenance run has created the window since the first read.
    return openBackup(store, layout, encryption);
  }

  /** As {@link Backup#open}, but ignores the window object: the base snapshot and the segments. */
  public static Backup openWithInitialWindow(
      ObjectStore store, BackupLayout layout, Encryption encryption) {
    Checkpoint checkpoint = new BackupCatalog(store).readCheckpoint(layout);
    if (checkpoint.publication().isEmpty()) {
      throw new DamagedBackupException(
          "incarnation %s of task '%s' is incomplete: nothing is restorable until its base snapshot completes"
              .formatted(layout.incarnation(), layout.task()));
    }
    return new Backup(
        store, layout, encryption, checkpoint, Backup.createInitialWindow(layout, checkpoint));
  }

  static <T> T readWithCurrentWindow(Backup initial, Function<Backup, T> read) {
    ObjectStore store = initial.store();
    BackupLayout layout = initial.layout();
    Set<String> failureMessages = new HashSet<>();
    Map<BackupLayout, Optional<String>> windowEtags = Map.of();
    for (Backup backup = initial; ; backup = openBackup(store, layout, initial.encryption())) {
      try {
        return read.apply(backup);
      } catch (DamagedBackupException e) {
        if (initial.isWindowPinned()) {
          throw e;
        }
        Window current =
            StoredWindow.readWindow(store, layout)
                .map(StoredWindow::window)
                .orElse(backup.window());
        // An ancestor's window may have changed instead, and a second read opens it again.
        Map<BackupLayout, Optional<String>> previousEtags = windowEtags;
        if (backup.dependsOnParent()) {
          windowEtags = new BackupCatalog(store).readWindowEtags(layout.task());
        }
        boolean mayHaveChanged =
            !current.equals(backup.window()) || !windowEtags.equals(previousEtags);
        if (!mayHaveChanged || !failureMessages.add(String.valueOf(e.getMessage()))) {
          throw e;
        }
      }
    }
  }
}

package io.tidemark.catalog;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.ParentLink;
import io.tidemark.archive.checkpoint.Publication;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.manifest.StoredManifest;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.archive.proto.CompactedManifest;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.archive.proto.ReplayState;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.archive.proto.Window;
import io.tidemark.archive.window.WindowContents;
import io.tidemark.storage.ObjectStore;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * One published incarnation in storage, as of one read of its checkpoint and window. It needs only
 * Get and List permission. Thread-safe; the caller owns {@code store}.
 *
 * @param isWindowPinned whether {@code window} avoids damage that the stored window leads to
 * @param isWindowTrusted false if {@code window} is an {@link UnauthenticatedWindow}, which serves
 *     reads but permits no deletion
 * @param pinnedParent a view of the parent that avoids such damage
 */
public record Backup(
    ObjectStore store,
    BackupLayout layout,
    Encryption encryption,
    Checkpoint checkpoint,
    Window window,
    boolean isWindowPinned,
    boolean isWindowTrusted,
    Optional<Backup> pinnedParent,
    ManifestCache manifests) {

  public Backup(
      ObjectStore store,
      BackupLayout layout,
      Encryption encryption,
      Checkpoint checkpoint,
      Window window) {
    this(
        store,
        layout,
        encryption,
        checkpoint,
        window,
        /* isWindowPinned= */ false,
        /* isWindowTrusted= */ true,
        Optional.empty(),
        ManifestCache.NONE);
  }

  /**
   * Reads the checkpoint and the window of an incarnation.
   *
   * @throws DamagedBackupException if either is damaged, or nothing has been published yet
   */
  public static Backup open(ObjectStore store, BackupLayout layout, Encryption encryption) {
    return BackupLoader.openBackup(store, layout, encryption);
  }

  /** Returns the window of a published incarnation before any maintenance. */
  public static Window createInitialWindow(BackupLayout layout, Checkpoint checkpoint) {
    return WindowContents.createInitialWindow(
        checkpoint.task().startTs(),
        layout.getRootDirectory() + checkpoint.publication().orElseThrow().snapshot());
  }

  public Backup withWindow(Window newWindow) {
    return new Backup(
        store,
        layout,
        encryption,
        checkpoint,
        newWindow,
        /* isWindowPinned= */ false,
        isWindowTrusted,
        Optional.empty(),
        manifests);
  }

  Backup withUntrustedWindow(Window newWindow) {
    return new Backup(
        store,
        layout,
        encryption,
        checkpoint,
        newWindow,
        /* isWindowPinned= */ false,
        /* isWindowTrusted= */ false,
        Optional.empty(),
        manifests);
  }

  /** Returns a view for one read, which downloads each manifest once. */
  public Backup withManifestCache() {
    return new Backup(
        store,
        layout,
        encryption,
        checkpoint,
        window,
        isWindowPinned,
        isWindowTrusted,
        pinnedParent,
        new ManifestCache());
  }

  /** As {@link #withWindow}, but {@link #readWithCurrentWindow} never replaces that window. */
  public Backup pinWindow(Window newWindow) {
    return new Backup(
        store,
        layout,
        encryption,
        checkpoint,
        newWindow,
        /* isWindowPinned= */ true,
        isWindowTrusted,
        pinnedParent,
        manifests);
  }

  /** Returns a pinned view whose {@link #openParent} returns {@code parent}. */
  public Backup pinParent(Backup parent) {
    return new Backup(
        store,
        layout,
        encryption,
        checkpoint,
        window,
        /* isWindowPinned= */ true,
        isWindowTrusted,
        Optional.of(parent),
        manifests);
  }

  public Publication getPublication() {
    return checkpoint.publication().orElseThrow();
  }

  public long getEarliestTs() {
    return WindowContents.getEarliestTs(window);
  }

  public long getCheckpointTs() {
    return getPublication().checkpointTs();
  }

  /** Returns the time after which the log is in segments, not in compacted files. */
  public long getCompactedTs() {
    List<CompactedLogEntry> logs = window.getCompactedLogsList();
    return logs.isEmpty() ? checkpoint.task().startTs() : logs.getLast().getUntilTs();
  }

  /** Throws {@link InvalidInputException} unless {@code timestamp} is in the restorable window. */
  public void checkTimestamp(long timestamp) {
    if (timestamp < getEarliestTs() || timestamp > getCheckpointTs()) {
      throw new InvalidInputException(
          "time %s is outside the restorable window, from %s to the checkpoint %s"
              .formatted(
                  Timestamps.format(timestamp),
                  Timestamps.format(getEarliestTs()),
                  Timestamps.format(getCheckpointTs())));
    }
  }

  /** Returns the newest snapshot at or before {@code timestamp}, which is in the window. */
  public SnapshotEntry findSnapshot(long timestamp) {
    return window.getSnapshotsList().stream()
        .filter(snapshot -> snapshot.getSnapshotTs() <= timestamp)
        .max(Comparator.comparingLong(SnapshotEntry::getSnapshotTs))
        .orElseThrow();
  }

  /** Returns whether {@code snapshot} has no files, and stands for the parent's restored state. */
  public boolean isInherited(SnapshotEntry snapshot) {
    return checkpoint.task().parent().isPresent()
        && snapshot.getSnapshotTs() == checkpoint.task().startTs();
  }

  /** Returns whether any time of the window is read from the parent. */
  public boolean dependsOnParent() {
    return isInherited(window.getSnapshots(0));
  }

  /** Returns the link of an incarnation that has a parent. */
  public ParentLink getParentLink() {
    return checkpoint.task().parent().orElseThrow();
  }

  /**
   * Opens the parent with its current window, unless a view of it is pinned.
   *
   * @throws DamagedBackupException unless that window contains the restored time, and the base
   *     manifest confirms the link
   */
  public Backup openParent() {
    return new ParentAuthenticator(this).openParent();
  }

  /** Reads the task's ranges from the newest intact snapshot manifest. */
  public KeyRanges readTaskRanges() {
    for (int index = window.getSnapshotsCount() - 1; ; index--) {
      try {
        return readSnapshotManifest(window.getSnapshots(index)).getTaskRanges();
      } catch (DamagedObjectException e) {
        if (index == 0) {
          throw e;
        }
      }
    }
  }

  /**
   * Returns the task's ranges if {@code requested} is all keys, and otherwise {@code requested}.
   *
   * @throws InvalidInputException if the task did not back up all of the requested keys
   */
  public KeyRanges selectRanges(KeyRanges requested) {
    KeyRanges taskRanges = readTaskRanges();
    if (requested.equals(KeyRanges.ALL)) {
      return taskRanges;
    }
    KeyRanges uncovered = requested.subtract(taskRanges);
    if (!uncovered.isEmpty()) {
      throw new InvalidInputException(
          "task '%s' backs up %s, which does not include %s"
              .formatted(layout.task(), taskRanges, uncovered));
    }
    return requested;
  }

  public StoredManifest readSnapshotManifest(SnapshotEntry entry) {
    return manifests.getSnapshot(entry, new ManifestReader(this)::fetchSnapshotManifest);
  }

  /** Reads the manifest of some finished ranges of the rolling snapshot at {@code snapshotTs}. */
  public StoredManifest readSnapshotPart(String name, long snapshotTs) {
    return new ManifestReader(this).readSnapshotPart(name, snapshotTs);
  }

  public CompactedManifest readCompactedManifest(CompactedLogEntry entry) {
    return manifests.getLog(entry, new ManifestReader(this)::fetchCompactedManifest);
  }

  /** Reads the state from which the proof of a time after {@code entry} resumes. */
  public ReplayState readReplayState(CompactedLogEntry entry) {
    return new ManifestReader(this).readReplayState(entry);
  }

  /** Reads the footer of a file that a manifest lists. */
  public BlockFileReader openFile(FileReference file) {
    return BlockFileReader.open(store, file, encryption);
  }

  /**
   * Applies {@code read} to this backup. If it finds damage and maintenance has changed the window
   * meanwhile, which may have deleted the objects, applies it again with the new window. A deleted
   * object is in no later window, so a failure that repeats is damage.
   */
  @CanIgnoreReturnValue
  public <T> T readWithCurrentWindow(Function<Backup, T> read) {
    return BackupLoader.readWithCurrentWindow(this, read);
  }
}

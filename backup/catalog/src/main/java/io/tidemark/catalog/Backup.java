package io.tidemark.catalog;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.InvalidProtocolBufferException;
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
import io.tidemark.archive.format.FileMetadata;
import io.tidemark.archive.keys.SealedRetention;
import io.tidemark.archive.manifest.StoredManifest;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.archive.proto.CompactedManifest;
import io.tidemark.archive.proto.FileFooter;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.archive.proto.ReplayState;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.archive.proto.SnapshotManifest;
import io.tidemark.archive.proto.Window;
import io.tidemark.archive.window.StoredWindow;
import io.tidemark.storage.ObjectStore;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * One published incarnation in storage, as of one read of its checkpoint and window. It needs only
 * Get and List permission. Thread-safe; the caller owns {@code store}.
 *
 * @param isWindowPinned whether {@code window} avoids damage that the stored window leads to
 * @param pinnedParent a view of the parent that avoids such damage
 */
public record Backup(
    ObjectStore store,
    BackupLayout layout,
    Encryption encryption,
    Checkpoint checkpoint,
    Window window,
    boolean isWindowPinned,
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
        Optional.empty(),
        ManifestCache.NONE);
  }

  /**
   * Reads the checkpoint and the window of an incarnation.
   *
   * @throws DamagedBackupException if either is damaged, or nothing has been published yet
   */
  public static Backup open(ObjectStore store, BackupLayout layout, Encryption encryption) {
    // The window is read first: it never extends past the checkpoint that was current at the time.
    Optional<StoredWindow> stored = StoredWindow.readWindow(store, layout);
    Backup initial = openWithInitialWindow(store, layout, encryption);
    if (stored.isPresent()) {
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
    return open(store, layout, encryption);
  }

  /** As {@link #open}, but ignores the window object: the base snapshot and the segments. */
  public static Backup openWithInitialWindow(
      ObjectStore store, BackupLayout layout, Encryption encryption) {
    Checkpoint checkpoint = new BackupCatalog(store).readCheckpoint(layout);
    if (checkpoint.publication().isEmpty()) {
      throw new DamagedBackupException(
          "incarnation %s of task '%s' is incomplete: nothing is restorable until its base snapshot completes"
              .formatted(layout.incarnation(), layout.task()));
    }
    return new Backup(
        store, layout, encryption, checkpoint, createInitialWindow(layout, checkpoint));
  }

  /** Returns the window of a published incarnation before any maintenance. */
  public static Window createInitialWindow(BackupLayout layout, Checkpoint checkpoint) {
    long startTs = checkpoint.task().startTs();
    String manifestName =
        layout.getRootDirectory() + checkpoint.publication().orElseThrow().snapshot();
    return Window.newBuilder()
        .setEarliestTs(startTs)
        .addSnapshots(
            SnapshotEntry.newBuilder().setSnapshotTs(startTs).setManifestName(manifestName))
        .build();
  }

  public Backup withWindow(Window newWindow) {
    return new Backup(
        store,
        layout,
        encryption,
        checkpoint,
        newWindow,
        /* isWindowPinned= */ false,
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
        Optional.of(parent),
        manifests);
  }

  public Publication getPublication() {
    return checkpoint.publication().orElseThrow();
  }

  public long getEarliestTs() {
    return window.getEarliestTs();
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
    ParentLink link = getParentLink();
    findBaseManifest().ifPresent(base -> checkParentLink(link, base));
    Backup parent =
        pinnedParent.orElseGet(
            () -> open(store, new BackupLayout(layout.task(), link.incarnation()), encryption));
    if (link.restoredTs() < parent.getEarliestTs()
        || link.restoredTs() > parent.getCheckpointTs()) {
      throw new DamagedBackupException(
          "incarnation %s continues incarnation %s from %s, which is outside that window, from %s to %s"
              .formatted(
                  layout.incarnation(),
                  link.incarnation(),
                  Timestamps.format(link.restoredTs()),
                  Timestamps.format(parent.getEarliestTs()),
                  Timestamps.format(parent.getCheckpointTs())));
    }
    return parent;
  }

  /** Only a reader with a keyset requires the manifest, because only it can authenticate it. */
  private Optional<StoredManifest> findBaseManifest() {
    if (checkpoint.task().encrypted() && !encryption.isEnabled()) {
      return Optional.empty();
    }
    try {
      return Optional.of(readSnapshotManifest(window.getSnapshots(0)));
    } catch (DamagedObjectException e) {
      if (encryption.isEnabled()) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /** The checkpoint may have been edited or rebuilt, so the base manifest has to agree with it. */
  private void checkParentLink(ParentLink link, StoredManifest base) {
    ParentLink authentic = base.findParent().orElse(link);
    if (base.hasFiles()
        || !authentic.incarnation().equals(link.incarnation())
        || authentic.restoredTs() != link.restoredTs()
        || (link.hasAllRanges() && !authentic.hasAllRanges())) {
      throw new DamagedObjectException(
          layout.getCheckpointName(),
          "names parent %s at %s, which contradicts the manifest %s"
              .formatted(
                  link.incarnation(),
                  Timestamps.format(link.restoredTs()),
                  window.getSnapshots(0).getManifestName()));
    }
  }

  /**
   * Returns the retention that no edit of the checkpoint can shorten: zero without encryption, and
   * empty if it is unlimited or the keyset authenticates none.
   */
  public Optional<Duration> readMinRetention() {
    return encryption
        .findKeyset()
        .map(keyset -> new SealedRetention(store, layout, keyset).readRetention())
        .orElse(Optional.of(Duration.ZERO));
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
    return manifests.getSnapshot(entry, this::fetchSnapshotManifest);
  }

  private StoredManifest fetchSnapshotManifest(SnapshotEntry entry) {
    SnapshotManifest manifest =
        readManifest(
                entry.getManifestName(),
                file ->
                    file.footer().hasManifest()
                        && file.footer().getManifest().getSnapshotTs() == entry.getSnapshotTs()
                        && (!entry.hasManifestFileId()
                            || file.fileId() == entry.getManifestFileId()))
            .getManifest();
    var stored = new StoredManifest(store, layout, encryption, manifest);
    boolean isIdentified =
        entry.hasManifestFileId() || entry.getSnapshotTs() == checkpoint.task().startTs();
    // The window and the checkpoint are in clear, so they identify no encrypted manifest.
    if (!isIdentified || (encryption.isEnabled() && stored.lacksCoveredRanges())) {
      UnidentifiedManifests.checkRanges(this, entry, stored);
    }
    return stored;
  }

  /** Reads the manifest of some finished ranges of the rolling snapshot at {@code snapshotTs}. */
  public StoredManifest readSnapshotPart(String name, long snapshotTs) {
    return new StoredManifest(
        store,
        layout,
        encryption,
        readManifest(
                name,
                file ->
                    file.footer().hasSnapshotPart()
                        && file.footer().getSnapshotPart().getSnapshotTs() == snapshotTs)
            .getSnapshotPart());
  }

  public CompactedManifest readCompactedManifest(CompactedLogEntry entry) {
    return manifests.getLog(entry, this::fetchCompactedManifest);
  }

  private CompactedManifest fetchCompactedManifest(CompactedLogEntry entry) {
    CompactedManifest manifest =
        readManifest(
                entry.getManifestName(),
                file ->
                    file.footer().hasCompactedManifest()
                        && file.footer().getCompactedManifest().getAfterTs() == entry.getAfterTs()
                        && file.footer().getCompactedManifest().getUntilTs() == entry.getUntilTs()
                        && (!entry.hasManifestFileId()
                            || file.fileId() == entry.getManifestFileId()))
            .getCompactedManifest();
    CompactedManifest.Builder relocated =
        manifest.toBuilder()
            .clearFiles()
            .addAllFiles(Lists.transform(manifest.getFilesList(), layout::relocateFile));
    if (manifest.hasReplayStateFile()) {
      relocated.setReplayStateFile(layout.relocateFile(manifest.getReplayStateFile()));
    }
    return relocated.build();
  }

  /** Reads the state from which the proof of a time after {@code entry} resumes. */
  public ReplayState readReplayState(CompactedLogEntry entry) {
    try {
      CompactedManifest manifest = readCompactedManifest(entry);
      ReplayState state =
          ReplayState.parseFrom(
              manifest.hasReplayStateFile()
                  ? openFile(manifest.getReplayStateFile()).getFooter().getReplayState()
                  : manifest.getReplayState());
      return state.getLastSegment().isEmpty()
          ? state
          : state.toBuilder().setLastSegment(layout.relocateName(state.getLastSegment())).build();
    } catch (InvalidProtocolBufferException e) {
      throw new DamagedObjectException(
          entry.getManifestName(), "has a malformed replay state: " + e.getMessage());
    }
  }

  /** Reads the footer of a file that a manifest lists. */
  public BlockFileReader openFile(FileReference file) {
    return BlockFileReader.open(store, file, encryption);
  }

  private FileFooter readManifest(String name, Predicate<FileMetadata> isExpected) {
    FileMetadata file = BlockFileReader.download(store, name, encryption).getMetadata();
    FileFooter footer = file.footer();
    if (!footer.getIncarnation().equals(layout.incarnation().value()) || !isExpected.test(file)) {
      throw new DamagedObjectException(name, "is not the manifest that the backup names");
    }
    return footer;
  }

  /**
   * Applies {@code read} to this backup. If it finds damage and maintenance has changed the window
   * meanwhile, which may have deleted the objects, applies it again with the new window. A deleted
   * object is in no later window, so a failure that repeats is damage.
   */
  @CanIgnoreReturnValue
  public <T> T readWithCurrentWindow(Function<Backup, T> read) {
    Set<String> failureMessages = new HashSet<>();
    Map<BackupLayout, Optional<String>> windowEtags = Map.of();
    for (Backup backup = this; ; backup = open(store, layout, encryption)) {
      try {
        return read.apply(backup);
      } catch (DamagedBackupException e) {
        if (isWindowPinned) {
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

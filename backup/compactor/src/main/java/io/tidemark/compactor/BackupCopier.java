package io.tidemark.compactor;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Timestamps;
import io.tidemark.api.UnavailableException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.StateObject;
import io.tidemark.archive.StateObject.Version;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.checkpoint.ParentLink;
import io.tidemark.archive.checkpoint.Publication;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.Keyset;
import io.tidemark.archive.encryption.KeysetException;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.keys.KeyRecordStore;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.archive.proto.Window;
import io.tidemark.archive.window.StoredWindow;
import io.tidemark.archive.window.VerificationPosition;
import io.tidemark.archive.window.WindowContents;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.Retentions;
import io.tidemark.catalog.Usage;
import io.tidemark.catalog.window.BackupWrites;
import io.tidemark.catalog.window.Pins;
import io.tidemark.catalog.window.WindowTransitions;
import io.tidemark.restore.scan.ScanTotals;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.restore.verify.BackupVerifier;
import io.tidemark.restore.verify.Shard;
import io.tidemark.restore.verify.VerificationRequest;
import io.tidemark.storage.ObjectStore;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.DoubleConsumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a second copy of a backup, which is restorable to its own checkpoint at every moment.
 *
 * <p>A round reads the source's window and checkpoint, copies the objects that they need, and
 * verifies those in the destination. Then it writes the window and last the checkpoint: the earlier
 * window may need segments that the source has deleted, but the later one serves both checkpoints.
 * All progress is in the destination, so any number of rounds may be killed or run concurrently.
 *
 * @param retention replaces the copy's retention, which starts as that of the task
 */
public record BackupCopier(
    ObjectStore destination,
    Optional<Duration> retention,
    MaintenanceSchedule schedule,
    SortResources resources) {
  /** The copy after a round, and what the round has uploaded. */
  public record Result(Backup copy, Usage copied) {}

  private static final Logger logger = LoggerFactory.getLogger(BackupCopier.class);
  private static final byte[] MARKER_CONTENT =
      "{\"format_version\":1}".getBytes(StandardCharsets.UTF_8);

  /** Runs one round. Throws {@link UnavailableException} if a concurrent round has overtaken it. */
  public Result copyBackup(ObjectStore sourceStore, BackupLayout layout, Encryption encryption) {
    return copyBackup(sourceStore, layout, encryption, _ -> {});
  }

  /** {@code listener} receives the finished fraction of the round, from any thread. */
  public Result copyBackup(
      ObjectStore sourceStore,
      BackupLayout layout,
      Encryption encryption,
      DoubleConsumer listener) {
    var progress = new CopyProgress(listener);
    Backup copy =
        copyIncarnation(sourceStore, layout, encryption, UnaryOperator.identity(), progress);
    return new Result(copy, progress.getUploaded());
  }

  /**
   * Copies and reads back one share of the snapshots and compacted logs that the copy lacks, so
   * that a later round does neither. It publishes nothing, and returns what it has uploaded.
   */
  public Usage copyShard(
      ObjectStore sourceStore,
      BackupLayout layout,
      Encryption encryption,
      Shard shard,
      DoubleConsumer listener) {
    var progress = new CopyProgress(listener);
    var _ = openCopy(sourceStore, layout, encryption);
    Optional<Window> current =
        StoredWindow.readWindow(destination, layout).map(StoredWindow::window);
    current.ifPresent(window -> checkUndeleted(window, layout));
    Backup.open(sourceStore, layout, encryption)
        .readWithCurrentWindow(
            source -> {
              var copy =
                  new Backup(destination, layout, encryption, source.checkpoint(), source.window());
              var objects = new ObjectCopier(source, copy, progress);
              List<ObjectCopier.Directory> directories =
                  objects.listNewDirectories(source.window(), current);
              progress.setRemainingBytes(
                  ObjectCopier.Directory.sumBytes(directories) / shard.count());
              directories.forEach(directory -> objects.copyShard(directory, shard));
              return source;
            });
    return progress.getUploaded();
  }

  private Backup copyIncarnation(
      ObjectStore sourceStore,
      BackupLayout layout,
      Encryption encryption,
      UnaryOperator<Backup> selectView,
      CopyProgress progress) {
    // Read before the source, so that a lower checkpoint there is never the effect of a race.
    Version<Checkpoint> stored = openCopy(sourceStore, layout, encryption);
    return Backup.open(sourceStore, layout, encryption)
        .readWithCurrentWindow(source -> extendCopy(selectView.apply(source), stored, progress));
  }

  /** Returns the checkpoint of the copy, which it creates if there is none. */
  private Version<Checkpoint> openCopy(
      ObjectStore sourceStore, BackupLayout layout, Encryption encryption) {
    Version<Checkpoint> stored =
        new CheckpointStore(destination, layout)
            .findVersion()
            .orElseGet(() -> createCopy(Backup.open(sourceStore, layout, encryption)));
    if (!destination.containsObject(layout.getCopyMarkerName())) {
      throw new InvalidInputException(
          "the destination holds the original of incarnation %s, not a copy; choose another --destination"
              .formatted(layout.incarnation()));
    }
    return stored;
  }

  /** Copies the ancestors that {@code child} reads, and pins its base in the parent's copy. */
  private void copyAncestors(Backup child, CopyProgress progress) {
    checkBaseIsUnexpired(child);
    Backup parentCopy =
        new BackupCopier(destination, Optional.empty(), schedule, resources)
            .copyParent(child.openParent(), child.getParentLink().restoredTs(), progress);
    Pins.addPin(parentCopy, child.layout().incarnation(), child.getParentLink().restoredTs());
  }

  /** The window of a copy grows only at its end, so it cannot regain an expired time. */
  private void checkBaseIsUnexpired(Backup child) {
    ParentLink link = child.getParentLink();
    Optional<StoredWindow> parentCopy =
        StoredWindow.readWindow(
            destination, new BackupLayout(child.layout().task(), link.incarnation()));
    if (parentCopy.isPresent() && parentCopy.get().window().getEarliestTs() > link.restoredTs()) {
      throw new InvalidInputException(
          "incarnation %s continues incarnation %s from %s, which the copy has expired; the copy stays restorable, but without the new writes. Start another copy with a new --destination"
              .formatted(
                  child.layout().incarnation(),
                  link.incarnation(),
                  Timestamps.format(link.restoredTs())));
    }
  }

  /**
   * Copies all of {@code parent}, or if that is damaged, a shorter window with {@code restoredTs}.
   */
  private Backup copyParent(Backup parent, long restoredTs, CopyProgress progress) {
    Function<UnaryOperator<Backup>, Backup> copyView =
        view ->
            copyIncarnation(parent.store(), parent.layout(), parent.encryption(), view, progress);
    try {
      return copyView.apply(UnaryOperator.identity());
    } catch (DamagedBackupException e) {
      Checkpoint existing = new CheckpointStore(destination, parent.layout()).readCheckpoint();
      Backup copy =
          existing.findCheckpointTs().orElse(Long.MIN_VALUE) >= restoredTs
              ? Backup.open(destination, parent.layout(), parent.encryption())
              : copyShorterWindow(copyView, restoredTs);
      logger.warn(
          "Ancestor {} is copied only from {} to {}, which is enough for its child: {}",
          parent.layout().incarnation(),
          Timestamps.format(copy.getEarliestTs()),
          Timestamps.format(copy.getCheckpointTs()),
          e.getMessage());
      return copy;
    }
  }

  private static Backup copyShorterWindow(
      Function<UnaryOperator<Backup>, Backup> copyView, long restoredTs) {
    try {
      return copyView.apply(parent -> AncestorViews.omitLaterTimes(parent, restoredTs));
    } catch (DamagedBackupException _) {
      return copyView.apply(parent -> AncestorViews.omitEarlierAndLaterTimes(parent, restoredTs));
    }
  }

  /**
   * Applies the copy's retention, and deletes what the copy's own window has replaced. Without the
   * right to delete, it throws before it gives up a time or reads what would replace an object.
   */
  public void maintainCopy(BackupLayout layout, Encryption encryption) {
    BackupMaintainer.checkDeleteAccess(Backup.open(destination, layout, encryption));
    repeatMaintenance(layout, encryption);
  }

  /** As {@link #maintainCopy} after that has succeeded. Its probe leaves a delete marker. */
  public void repeatMaintenance(BackupLayout layout, Encryption encryption) {
    Backup copy = BackupWrites.authenticateWindow(Backup.open(destination, layout, encryption));
    // Between a round's two writes, retention could pass the checkpoint.
    if (copy.getCompactedTs() <= copy.getCheckpointTs()) {
      MaintenanceSchedule limited =
          schedule.withMinRetention(retention.or(() -> Retentions.readMinRetention(copy)));
      var _ = limited.runDeletionStep(limited.runSnapshotPruningStep(limited.applyRetention(copy)));
    }
  }

  /** Readers report a copy with an unpublished checkpoint as incomplete. */
  private Version<Checkpoint> createCopy(Backup source) {
    BackupLayout layout = source.layout();
    if (destination.containsObject(layout.getWindowName())) {
      throw new DamagedObjectException(layout.getCheckpointName(), "is missing in the destination");
    }
    if (source.encryption().isEnabled() && destination.getUrl().equals(source.store().getUrl())) {
      // Only the URL tells the window of a copy from that of its source.
      throw new InvalidInputException(
          "the copy of an encrypted backup needs another bucket name or prefix than its source, even at another endpoint; choose another --destination");
    }
    if (source.dependsOnParent()) {
      checkBaseIsUnexpired(source);
    }
    destination.putImmutable(layout.getCopyMarkerName(), MARKER_CONTENT);
    var checkpointStore = new CheckpointStore(destination, layout);
    checkpointStore.createCheckpoint(source.checkpoint().task());
    return checkpointStore.findVersion().orElseThrow();
  }

  private Backup extendCopy(Backup source, Version<Checkpoint> stored, CopyProgress progress) {
    BackupLayout layout = source.layout();
    Checkpoint previous = stored.value();
    Checkpoint next = CopyTransitions.advanceCheckpoint(previous, source.checkpoint(), retention);
    source.encryption().findKeyset().ifPresent(keyset -> copyKeyRecord(source, keyset));
    Optional<Window> current = readAlignedWindow(source, previous);
    Window window =
        current.map(base -> extendWindow(base, source)).orElseGet(() -> createWindow(source));
    CopyTransitions.checkContinuity(window, source.window());
    if (current.isEmpty() && source.dependsOnParent()) {
      copyAncestors(source, progress);
    }
    Backup staged =
        new Backup(destination, layout, source.encryption(), next, window).pinWindow(window);
    if (!current.equals(Optional.of(window))
        || !next.findCheckpointTs().equals(previous.findCheckpointTs())) {
      copyObjects(source, staged, progress, current, previous.getBaselineTs());
      publishWindow(staged);
    }
    new ObjectCopier(source, staged, progress).copyAuditLog();
    new CheckpointStore(destination, layout).replaceVersion(stored, next);
    return BackupWrites.reopenBackup(staged);
  }

  /**
   * Only a new copy inherits the retention. If a later round did, the removal of a tag would
   * replace the copy's own retention with a shorter one.
   */
  private Window createWindow(Backup source) {
    Window.Builder window = CopyTransitions.createWindow(source.window()).toBuilder();
    Retentions.findAuthenticatedMillis(source).ifPresent(window::setRetentionMillis);
    return recordRetention(window.build(), source.encryption());
  }

  private Window extendWindow(Window copy, Backup source) {
    return recordRetention(
        CopyTransitions.extendWindow(copy, source.window()), source.encryption());
  }

  private Window recordRetention(Window window, Encryption encryption) {
    return retention.isPresent() && encryption.isEnabled()
        ? WindowContents.setRetention(window, retention)
        : window;
  }

  /** The copy encrypts the logs that it compacts itself, so it has to follow a key rotation. */
  private void copyKeyRecord(Backup source, Keyset keyset) {
    BackupLayout layout = source.layout();
    try {
      new KeyRecordStore(destination, layout)
          .copyKeys(new KeyRecordStore(source.store(), layout), keyset);
    } catch (DamagedObjectException | InvalidInputException | KeysetException e) {
      // No restore reads the record, and most rounds encrypt nothing.
      logger.warn("The copy keeps its key record: {}", e.getMessage());
    }
  }

  /**
   * Reads the copy's window. If no log of the source starts at its compacted time, because the
   * source was truncated or the copy compacted, it first compacts its own segments up to one.
   */
  private Optional<Window> readAlignedWindow(Backup source, Checkpoint previous) {
    BackupLayout layout = source.layout();
    Optional<Window> window = readCopyWindow(source).map(stored -> stored.value().window());
    window.ifPresent(stored -> checkUndeleted(stored, layout));
    if (previous.publication().isEmpty()) {
      return window;
    }
    var copy =
        new Backup(
            destination,
            layout,
            source.encryption(),
            previous,
            window.orElseThrow(
                () ->
                    new DamagedObjectException(
                        layout.getWindowName(),
                        "is missing in the destination; " + StoredWindow.REPAIR_HINT)));
    return CopyTransitions.findLogBoundary(source.window(), copy.getCompactedTs())
        .filter(untilTs -> untilTs <= copy.getCheckpointTs())
        .map(untilTs -> schedule.maintainer().compactLog(copy, untilTs).window())
        .or(() -> copyLogSuffix(source, copy))
        .or(() -> window);
  }

  private static void checkUndeleted(Window window, BackupLayout layout) {
    if (window.getIsDeleted()) {
      throw new InvalidInputException(
          "the copy of incarnation %s has been deleted; choose another --destination"
              .formatted(layout.incarnation()));
    }
  }

  /** Reads the copy's window, after rebuilding it if the keyset does not authenticate it. */
  private Optional<Version<StoredWindow>> readCopyWindow(Backup source) {
    BackupLayout layout = source.layout();
    StateObject<StoredWindow> object =
        StoredWindow.openObject(destination, layout, source.encryption());
    Optional<Version<StoredWindow>> stored = object.readVersion();
    if (stored.isEmpty() || stored.get().value().isTrusted()) {
      return stored;
    }
    // After a killed first round, the copy has no published checkpoint of its own.
    BackupWrites.applyTransition(
        new Backup(
            destination,
            layout,
            source.encryption(),
            source.checkpoint(),
            stored.get().value().window()),
        UnaryOperator.identity());
    return Optional.of(
        object
            .readVersion()
            .filter(version -> version.value().isTrusted())
            .orElseThrow(
                () -> new UnavailableException("the copy's window was changed concurrently")));
  }

  /** Takes the rest of a log from the source's files, if the source has deleted its segments. */
  private Optional<Window> copyLogSuffix(Backup source, Backup copy) {
    var operations = new StoredFileOperations(resources, SortResources.PROCESS_BUDGET_BYTES);
    return CopyTransitions.findLogWithoutSegments(source.window(), copy.getCompactedTs())
        .map(
            log ->
                LogCompactor.addLog(
                        copy,
                        log.getUntilTs(),
                        directory -> operations.copyLogSuffix(source, log, copy, directory))
                    .window());
  }

  /** Copies what {@code staged} needs beyond {@code current}, and reads all of it back. */
  private void copyObjects(
      Backup source,
      Backup staged,
      CopyProgress progress,
      Optional<Window> current,
      long previousCheckpointTs) {
    var objects = new ObjectCopier(source, staged, progress);
    long snapshotTs = current.map(WindowTransitions::getNewestSnapshotTs).orElse(0L);
    long compactedTs = current.map(CopyTransitions::getCompactedTs).orElse(0L);
    List<CompactedLogEntry> logs = staged.window().getCompactedLogsList();
    Backup logOwner = staged.getCompactedTs() > compactedTs ? source : staged;
    List<ObjectCopier.Directory> directories = objects.listNewDirectories(staged.window(), current);
    progress.setRemainingBytes(ObjectCopier.Directory.sumBytes(directories));
    // Segments go first, because the source deletes them soonest.
    objects.copySegments(
        logs.isEmpty() ? "" : logOwner.readReplayState(logs.getLast()).getLastSegment());
    directories.forEach(objects::copyDirectory);
    // A new log brings a new replay state, from which the segments after it must be proven again.
    long provenTs =
        staged.getCompactedTs() > compactedTs ? staged.getCompactedTs() : previousCheckpointTs;
    var segments = new VerificationPosition(Long.MAX_VALUE, provenTs, "", 0);
    try {
      verifyCopy(staged, segments, staged.getCheckpointTs());
    } catch (DamagedBackupException _) {
      // An upload can land under a name that compaction has passed.
      objects.copySegments("");
      verifyCopy(staged, segments, staged.getCheckpointTs());
    }
    long endTs = Math.max(staged.getEarliestTs(), staged.getCompactedTs());
    verifyCopy(
        withCheckpointTs(staged, endTs),
        new VerificationPosition(snapshotTs, compactedTs, "", 0),
        endTs);
  }

  /**
   * Returns a view for reading compacted files up to {@code checkpointTs}. They can be past the
   * real checkpoint, if the source is a copy whose round was killed or another round is ahead.
   */
  private static Backup withCheckpointTs(Backup staged, long checkpointTs) {
    Checkpoint real = staged.checkpoint();
    var publication =
        new Publication(checkpointTs, staged.getPublication().snapshot(), real.streams());
    var checkpoint =
        new Checkpoint(
            real.task(), real.revision(), real.owner(), real.lifecycle(), Optional.of(publication));
    return new Backup(
            staged.store(), staged.layout(), staged.encryption(), checkpoint, staged.window())
        .pinWindow(staged.window());
  }

  private void verifyCopy(Backup staged, VerificationPosition position, long toTs) {
    try {
      new BackupVerifier(
              VerificationRequest.FULL
                  .withToTs(toTs)
                  .withDepth(VerificationRequest.Depth.UNLISTED_BLOCKS),
              resources)
          .verifyBackup(staged, position, ScanTotals.EMPTY, _ -> {});
    } catch (DamagedBackupException e) {
      throw new DamagedBackupException(
          "the copy keeps its checkpoint, because the copied objects do not prove %s: %s"
              .formatted(Timestamps.format(toTs), e.getMessage()),
          e);
    }
  }

  /** The copy's maintenance may have changed the window during the round. */
  private void publishWindow(Backup staged) {
    Optional<Version<StoredWindow>> stored = readCopyWindow(staged);
    Optional<Window> current = stored.map(version -> version.value().window());
    Window next = current.map(window -> extendWindow(window, staged)).orElse(staged.window());
    if (CopyTransitions.getCompactedTs(next) < staged.getCompactedTs()) {
      throw new UnavailableException("the copy's window was changed concurrently");
    }
    if (!current.equals(Optional.of(next))) {
      BackupWrites.writeWindow(staged, next, stored.map(Version::etag));
    }
  }
}

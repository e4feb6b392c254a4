package io.tidemark.restore.verify;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.StateChecksum;
import io.tidemark.archive.manifest.StoredManifest;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.archive.window.VerificationPosition;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.Inventory;
import io.tidemark.restore.scan.BackupScan;
import io.tidemark.restore.scan.FileScanner;
import io.tidemark.restore.scan.LocalFileScanner;
import io.tidemark.restore.scan.ScanObserver;
import io.tidemark.restore.scan.ScanTotals;
import io.tidemark.restore.scan.SingleFileScan;
import io.tidemark.restore.sort.ExternalSorter;
import io.tidemark.restore.sort.RecordCursor;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.restore.sort.VersionPolicy;
import io.tidemark.restore.verify.VerificationRequest.Depth;
import io.tidemark.runtime.concurrent.Futures;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Verifies the remaining steps of one version of the window, once. Reads run concurrently, also
 * across steps, and advance the position in order. Not thread-safe.
 */
final class VerificationPass {
  /** Each holds a manifest and a listing in memory. */
  private static final int PARALLEL_INVENTORIES = 16;

  /** The scanner stays busy while the oldest read is slow. */
  private static final int PENDING_READS_PER_THREAD = 4;

  private record PendingRead(
      Future<ScanTotals> totals, UnaryOperator<VerificationPosition> advance) {}

  private final Backup backup;
  private final VerificationRequest request;
  private final SortResources resources;
  private final Consumer<VerificationProgress> listener;
  private final VerificationPosition startPosition;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final Queue<PendingRead> pendingReads = new ArrayDeque<>();
  private VerificationProgress progress;
  private int maxPendingCount = PARALLEL_INVENTORIES;

  VerificationPass(
      Backup backup,
      VerificationRequest request,
      SortResources resources,
      VerificationProgress progress,
      Consumer<VerificationProgress> listener) {
    this.backup = backup;
    this.request = request;
    this.resources = resources;
    this.listener = listener;
    this.progress = progress;
    this.startPosition = progress.position();
  }

  VerificationProgress getProgress() {
    return progress;
  }

  void verifySteps() {
    verifySteps(
        VerificationStep.planSteps(backup, progress.fromTs(), progress.toTs(), startPosition));
  }

  /**
   * Verifies the same objects as {@link #verifySteps()}, and returns the checksum at the last time.
   * The position stays before the last snapshot until it returns.
   */
  StateChecksum verifyWithChecksum() {
    long toTs = progress.toTs();
    SnapshotEntry snapshot = backup.findSnapshot(toTs);
    List<VerificationStep> earlierSteps =
        new ArrayList<>(
            VerificationStep.planSteps(
                backup, progress.fromTs(), snapshot.getSnapshotTs(), startPosition));
    earlierSteps.remove(new VerificationStep.Snapshot(snapshot));
    verifySteps(earlierSteps);
    var state =
        new StateVerification(backup, toTs, backup.selectRanges(request.ranges()), resources);
    try {
      StateChecksum checksum =
          state.verifyState(
              () -> listener.accept(progress.advance(position -> position, state.getTotals())));
      progress =
          progress.advance(
              position -> position.finishSnapshot(snapshot.getSnapshotTs()).finishLog(toTs),
              state.getTotals());
      return checksum;
    } catch (DamagedBackupException e) {
      // The merge reads in key order. The steps read in time order, and name the earliest damage.
      new VerificationPass(backup, request, resources, progress, listener).verifySteps();
      throw e;
    }
  }

  private void verifySteps(List<VerificationStep> steps) {
    try (LocalFileScanner scanner = new LocalFileScanner(backup, resources, _ -> {})) {
      if (readsBlocks()) {
        maxPendingCount = PENDING_READS_PER_THREAD * scanner.getConcurrency();
      }
      try {
        KeyRanges ranges = backup.selectRanges(request.ranges());
        steps.forEach(step -> submitStep(step, ranges, scanner));
        finishReads(0);
      } catch (DamagedBackupException e) {
        finishReads(0); // A pending read may find earlier damage.
        throw e;
      } finally {
        executor.shutdownNow();
        executor.close();
      }
    }
  }

  private void submitStep(VerificationStep step, KeyRanges ranges, FileScanner scanner) {
    switch (step) {
      case VerificationStep.Snapshot(SnapshotEntry entry) when backup.isInherited(entry) -> {
        finishReads(0);
        submitRead(
            () -> verifyParentState(entry, ranges),
            position -> position.finishSnapshot(entry.getSnapshotTs()));
        finishReads(0); // The parent's verification needs the memory.
      }
      case VerificationStep.Snapshot(SnapshotEntry entry) -> {
        if (readsListedFiles()) {
          StoredManifest manifest = backup.readSnapshotManifest(entry);
          submitFiles(
              step,
              manifest.streamFiles(ranges),
              SingleFileScan.ofSnapshot(ranges, manifest),
              scanner);
        }
        submitLastRead(
            step,
            () -> checkSnapshot(entry, ranges, scanner),
            position -> position.finishSnapshot(entry.getSnapshotTs()));
      }
      case VerificationStep.CompactedLog log -> {
        if (readsListedFiles()) {
          submitFiles(
              step,
              backup.readCompactedManifest(log.entry()).getFilesList().stream(),
              SingleFileScan.ofLog(ranges, log.afterTs(), log.untilTs()),
              scanner);
        }
        submitLastRead(
            step,
            () -> {
              if (!readsListedFiles()) {
                Inventory.checkLog(backup, log.entry(), request.ranges());
              }
              return ScanTotals.EMPTY;
            },
            position -> position.finishLog(log.untilTs()));
      }
      case VerificationStep.UncompactedLog log -> {
        finishReads(0); // The sort needs the memory.
        // Every shard reads it: one that starts later may find these times in a compacted log.
        submitRead(
            () ->
                switch (request.depth()) {
                  case STRUCTURE -> scanLog(log, ranges, scanner.selectFooters());
                  case UNLISTED_BLOCKS, BLOCKS -> scanLog(log, ranges, scanner);
                  case FULL -> sortLog(log, ranges);
                },
            position -> position.finishLog(log.untilTs()));
      }
    }
  }

  private void submitFiles(
      VerificationStep step,
      Stream<FileReference> files,
      SingleFileScan scan,
      FileScanner scanner) {
    String name = step.getName();
    long fileCount = 0;
    for (Iterator<FileReference> iterator = files.iterator(); iterator.hasNext(); ) {
      FileReference file = iterator.next();
      long finishedCount = ++fileCount;
      if (finishedCount > startPosition.countFinishedFiles(name)
          && request.shard().containsFile(name, finishedCount)
          && scan.needsFile(file)) {
        submitRead(
            () -> scan.scanFile(scanner, file),
            position -> position.finishFiles(name, finishedCount));
      }
    }
  }

  /** Ends a step with the read that concerns it as a whole, which only one shard runs. */
  private void submitLastRead(
      VerificationStep step,
      Callable<ScanTotals> read,
      UnaryOperator<VerificationPosition> advance) {
    submitRead(
        request.shard().containsFile(step.getName(), 0) ? read : () -> ScanTotals.EMPTY, advance);
  }

  private void submitRead(Callable<ScanTotals> read, UnaryOperator<VerificationPosition> advance) {
    finishReads(maxPendingCount - 1);
    pendingReads.add(new PendingRead(executor.submit(read), advance));
  }

  /** A failed read stays in the queue, so the position never passes it. */
  private void finishReads(int remainingCount) {
    while (pendingReads.size() > remainingCount
        || (!pendingReads.isEmpty() && pendingReads.element().totals().isDone())) {
      ScanTotals totals = Futures.awaitResult(pendingReads.element().totals());
      progress = progress.advance(pendingReads.remove().advance(), totals);
      listener.accept(progress);
    }
  }

  private ScanTotals verifyParentState(SnapshotEntry base, KeyRanges ranges) {
    Inventory.checkSnapshot(backup, base);
    OptionalLong restoredTs = OptionalLong.of(backup.getParentLink().restoredTs());
    Depth depth = request.depth() == Depth.UNLISTED_BLOCKS ? Depth.BLOCKS : request.depth();
    var parentRequest =
        new VerificationRequest(restoredTs, restoredTs, ranges, depth, request.shard());
    return new BackupVerifier(parentRequest, resources).verifyBackup(backup.openParent()).totals();
  }

  /** A full verification has read the files, and still has to prove that they cover the ranges. */
  private ScanTotals checkSnapshot(SnapshotEntry entry, KeyRanges ranges, FileScanner scanner) {
    if (readsBlocks()) {
      new BackupScan(backup, ranges, scanner.selectFooters(), ScanObserver.NONE)
          .scanSnapshot(entry);
    } else {
      Inventory.checkSnapshot(backup, entry, request.ranges());
    }
    return ScanTotals.EMPTY;
  }

  /** Only segments can disagree about a version: the other files are the output of a merge. */
  private ScanTotals sortLog(VerificationStep.UncompactedLog log, KeyRanges ranges) {
    try (var sorter = new ExternalSorter(resources, VersionPolicy.ALL);
        LocalFileScanner scanner = new LocalFileScanner(backup, resources, sorter::addSequence)) {
      ScanTotals totals = scanLog(log, ranges, scanner);
      sorter.finishInput();
      RecordCursor cursor = sorter.openCursor(KeyRange.ALL);
      while (cursor.advanceRecord()) {
        // The cursor compares the copies of each version.
      }
      return totals;
    }
  }

  private ScanTotals scanLog(
      VerificationStep.UncompactedLog log, KeyRanges ranges, FileScanner scanner) {
    var scan = new BackupScan(backup, ranges, scanner, ScanObserver.NONE);
    scan.scanLog(log.afterTs(), log.untilTs(), BackupScan.Strictness.ALL_OBJECTS);
    return scan.getTotals();
  }

  private boolean readsBlocks() {
    return request.depth() != Depth.STRUCTURE;
  }

  private boolean readsListedFiles() {
    return readsBlocks() && request.depth() != Depth.UNLISTED_BLOCKS;
  }
}

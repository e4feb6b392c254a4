package io.tidemark.restore.scan;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.feed.RangeDelete;
import io.tidemark.archive.checkpoint.ParentLink;
import io.tidemark.archive.encryption.KeysetException;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.archive.proto.ReplayState;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.RecentLogs;
import io.tidemark.restore.proof.UnprovenTimeException;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The read path of restore, export, verification and compaction. It decides which files a read
 * needs, has a {@link FileScanner} read each once, and proves from their footers that they are
 * complete. A method returns only after the scanner has received every selected record; otherwise
 * it throws {@link DamagedBackupException} and the scanner's records must be discarded.
 *
 * <p>Not thread-safe.
 */
public final class BackupScan {
  private static final Logger logger = LoggerFactory.getLogger(BackupScan.class);

  /** Which damage fails a scan. */
  public enum Strictness {
    /** Only damage that the remaining objects do not make up for. */
    NEEDED_OBJECTS,
    /** Any damaged object in the interval, and any missing offset that the checkpoint lists. */
    ALL_OBJECTS
  }

  private final Backup backup;
  private final KeyRanges ranges;
  private final ScanPipeline pipeline;
  private final ScanObserver observer;
  private final FileScanner scanner;
  private ScanTotals inheritedTotals = ScanTotals.EMPTY;

  /** Creates a scan of {@code ranges}, which must be within the task's ranges. */
  public BackupScan(Backup backup, KeyRanges ranges, FileScanner scanner, ScanObserver observer) {
    this.backup = backup;
    this.ranges = ranges;
    this.pipeline = new ScanPipeline(scanner.omitLostSegments(backup.getPublication().lineages()));
    this.observer = observer;
    this.scanner = scanner;
  }

  /**
   * Scans versions of which the newest for each key is its state at {@code timestamp}, unless it is
   * a merge record or older than one of the {@linkplain #listRangeDeletes range deletes}.
   */
  public void scanState(long timestamp) {
    var _ = scanState(timestamp, _ -> false);
  }

  /**
   * As {@link #scanState(long)}, but leaves the records of some snapshot files for the caller to
   * read, if {@code shouldDefer} accepts the logical size of the snapshot in the ranges.
   */
  public DeferredFiles scanState(long timestamp, LongPredicate shouldDefer) {
    backup.checkTimestamp(timestamp);
    SnapshotEntry snapshot = backup.findSnapshot(timestamp);
    DeferredFiles deferredFiles = scanSnapshot(snapshot, shouldDefer);
    // A segment can hold a put from before the snapshot without the delete that followed it.
    scanLog(snapshot.getSnapshotTs(), timestamp, Strictness.NEEDED_OBJECTS);
    return deferredFiles;
  }

  /** Scans a snapshot, and checks that the footers of its files cover the ranges. */
  public void scanSnapshot(SnapshotEntry snapshot) {
    var _ = scanSnapshot(snapshot, _ -> false);
  }

  private DeferredFiles scanSnapshot(SnapshotEntry snapshot, LongPredicate shouldDefer) {
    return backup.isInherited(snapshot)
        ? scanParentState(snapshot, shouldDefer)
        : new SnapshotScan(backup, snapshot, ranges).scanFiles(pipeline, observer, shouldDefer);
  }

  /** Every version of the parent is older than every version of the child, so they merge as one. */
  private DeferredFiles scanParentState(SnapshotEntry base, LongPredicate shouldDefer) {
    ParentLink link = backup.getParentLink();
    ScanObserver parentObserver =
        new ScanObserver() {
          @Override
          public void onSnapshotProgress(long scannedFiles, long totalFiles) {
            observer.onSnapshotProgress(scannedFiles, totalFiles);
          }
        };
    try {
      var scan =
          new BackupScan(
              backup.openParent(),
              ranges,
              scanner.selectAncestor(link.incarnation()),
              parentObserver);
      DeferredFiles deferredFiles = scan.scanState(link.restoredTs(), shouldDefer);
      inheritedTotals = inheritedTotals.plus(scan.getTotals());
      pipeline.addRangeDeletes(scan.listRangeDeletes());
      return deferredFiles;
    } catch (DamagedBackupException e) {
      throw DamagedSnapshotException.forParent(
          base.getSnapshotTs(), ranges.getSpan(), link.incarnation(), e);
    }
  }

  /** Scans every version with {@code afterTs < commitTs <= untilTs}. */
  public void scanLog(long afterTs, long untilTs, Strictness strictness) {
    long provenTs = scanCompactedLogs(backup, afterTs, untilTs);
    if (provenTs < untilTs
        && (strictness == Strictness.ALL_OBJECTS || !tryScanRecentLogs(provenTs, untilTs))) {
      scanSegments(
          backup, new RecordFilter(ranges, provenTs, untilTs), strictness, SegmentScan::isComplete);
    }
  }

  /** Returns the time up to which the logs of {@code view} reach. */
  private long scanCompactedLogs(Backup view, long afterTs, long untilTs) {
    var compactedLogs = new CompactedLogScan(view, new RecordFilter(ranges, afterTs, untilTs));
    compactedLogs.scanFiles(pipeline, observer);
    return compactedLogs.getEndTs();
  }

  /**
   * Scans the recent logs and the segments after them, and returns false if there is no such log or
   * the scan fails. What a failed scan has delivered are committed writes, which may repeat.
   */
  private boolean tryScanRecentLogs(long afterTs, long untilTs) {
    Backup view = RecentLogs.appendLogs(backup, Long.MAX_VALUE);
    if (view.getCompactedTs() == backup.getCompactedTs()) {
      return false;
    }
    try {
      long provenTs = scanCompactedLogs(view, afterTs, untilTs);
      if (provenTs < untilTs) {
        scanSegments(
            view,
            new RecordFilter(ranges, provenTs, untilTs),
            Strictness.NEEDED_OBJECTS,
            SegmentScan::isComplete);
      }
      return true;
    } catch (DamagedBackupException | KeysetException e) {
      logger.warn("Reading the segments instead of the recent logs: {}", e.getMessage());
      return false;
    }
  }

  /**
   * Scans every version in {@code (afterTs, untilTs]} from the segments, and returns the state with
   * which a later scan resumes there. It replays the footers from the end of the compacted logs.
   */
  public ReplayState scanUncompactedLog(long afterTs, long untilTs) {
    backup.checkTimestamp(untilTs);
    checkArgument(
        backup.getCompactedTs() <= afterTs && afterTs <= untilTs,
        "expected compactedTs=%s <= afterTs=%s <= untilTs=%s",
        backup.getCompactedTs(),
        afterTs,
        untilTs);
    // A gap that does not matter for untilTs can matter later, when the segments after it are gone.
    return scanSegments(
            backup,
            new RecordFilter(ranges, afterTs, untilTs),
            Strictness.NEEDED_OBJECTS,
            scan -> scan.isComplete() && !scan.hasOpenGap())
        .get();
  }

  @CanIgnoreReturnValue
  private Supplier<ReplayState> scanSegments(
      Backup view,
      RecordFilter filter,
      Strictness strictness,
      Predicate<SegmentScan> isSufficient) {
    ReplayState state = readReplayState(view, filter);
    var scan = new SegmentScan(view, filter, state, strictness, observer);
    scan.scanNewSegments(pipeline);
    if (!state.getLastSegment().isEmpty() && !isSufficient.test(scan)) {
      scan = new SegmentScan(view, filter, state, strictness, observer);
      scan.scanAllSegments(pipeline);
    }
    return scan.finishScan(pipeline);
  }

  static ReplayState readReplayState(Backup backup, RecordFilter filter) {
    List<CompactedLogEntry> logs = backup.window().getCompactedLogsList();
    try {
      return logs.isEmpty()
          ? ReplayState.getDefaultInstance()
          : backup.readReplayState(logs.getLast());
    } catch (DamagedObjectException e) {
      throw UnprovenTimeException.forCompactedLog(
          filter.untilTs(), filter.afterTs(), KeyRange.ALL, requireNonNull(e.getMessage()));
    }
  }

  /** Returns the range deletes of the scanned ranges and times, in commit order. */
  public List<RangeDelete> listRangeDeletes() {
    return pipeline.listRangeDeletes();
  }

  public ScanTotals getTotals() {
    return pipeline.getTotals().plus(inheritedTotals);
  }
}

package io.tidemark.restore.scan;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterators;
import com.google.common.primitives.Longs;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.format.SegmentFooters;
import io.tidemark.archive.proto.ReplayState;
import io.tidemark.archive.proto.SegmentFooter;
import io.tidemark.catalog.Backup;
import io.tidemark.coverage.ForkDetector;
import io.tidemark.restore.proof.LogProof;
import io.tidemark.restore.proof.LogProof.Scope;
import io.tidemark.restore.proof.UnprovenTimeException;
import io.tidemark.restore.proto.ScanInput;
import io.tidemark.restore.proto.ScannedFile;
import io.tidemark.runtime.concurrent.ReadAheadIterator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the uncompacted log, in name order, until it proves a time. Not thread-safe. */
final class SegmentScan {
  private static final int LISTING_PAGE_SIZE = 1000;

  private final Backup backup;
  private final RecordFilter filter;
  private final BackupScan.Strictness strictness;
  private final ScanObserver observer;
  private final LockJoin join;
  private LogProof proof;
  private boolean hasMetLocks;
  private String lastCoveredSegment;

  /** The state before the first segment that a read after the filter's end may need. */
  private @Nullable Supplier<ReplayState> coveredState;

  private @Nullable String firstDamage;

  SegmentScan(
      Backup backup,
      RecordFilter filter,
      ReplayState state,
      BackupScan.Strictness strictness,
      ScanObserver observer) {
    this.backup = backup;
    this.filter = filter;
    this.strictness = strictness;
    this.observer = observer;
    this.proof =
        new LogProof(
            backup.layout().incarnation(),
            filter.ranges(),
            backup.selectRanges(KeyRanges.ALL),
            filter.afterTs(),
            backup.getPublication().streams(),
            state);
    this.join = new LockJoin(filter.afterTs(), filter.untilTs());
    this.lastCoveredSegment = state.getLastSegment();
  }

  /** Scans only the segments after the replay state. */
  void scanNewSegments(ScanPipeline pipeline) {
    scanSegments(pipeline, lastCoveredSegment);
  }

  /**
   * Scans the whole log. A group that held no range of the task can upload late, under a name that
   * compaction has passed, and its stream has a hole without that segment.
   */
  void scanAllSegments(ScanPipeline pipeline) {
    scanSegments(pipeline, "");
  }

  private void scanSegments(ScanPipeline pipeline, String startAfter) {
    pipeline.scanFiles(prefetchListing(startAfter), filter, this::isComplete, this::addObject);
    if (coveredState == null) {
      coveredState = proof.captureState(lastCoveredSegment);
    }
    for (boolean hasProgressed = true; hasProgressed && !isProven(); ) {
      hasProgressed = replayFooters(pipeline, startAfter);
    }
  }

  /** Runs another pass of the proof, without reading records. Returns whether it proved more. */
  private boolean replayFooters(ScanPipeline pipeline, String startAfter) {
    long previousTs = getProvenTs();
    proof = proof.startNextPass();
    pipeline.scanFooters(
        prefetchListing(startAfter),
        this::isProven,
        object -> {
          for (ScannedFile segment : ScanTotals.listBlockFiles(object)) {
            SegmentFooter footer = segment.getFooter().getSegment();
            // Without this report, the deltas that depend on its locks cannot be decoded either.
            if (!join.lacksLocks(object.getName(), footer)) {
              proof.addReport(object.getName(), footer);
            }
          }
          observer.onLogProgress(getProvenTs());
        });
    return getProvenTs() > previousTs;
  }

  static Iterator<ScanInput> listSegments(Backup backup, String startAfter) {
    return backup
        .store()
        .listObjects(backup.layout().getLogDirectory(), startAfter)
        .filter(object -> BackupLayout.isSegmentName(object.name()))
        .map(
            object ->
                ScanInput.newBuilder()
                    .setName(object.name())
                    .setSizeBytes(object.sizeBytes())
                    .build())
        .iterator();
  }

  /** The proof is the only serial stage, so its thread should not wait for the listing. */
  private Iterator<ScanInput> prefetchListing(String startAfter) {
    return Iterators.concat(
        Iterators.transform(
            new ReadAheadIterator<>(
                Iterators.partition(listSegments(backup, startAfter), LISTING_PAGE_SIZE)),
            List::iterator));
  }

  /** An object is covered as a whole or not at all, because the replay state ends at a name. */
  private void addObject(ScannedFile object) {
    if (object.hasDamage()) {
      // Another upload may hold the same offsets, so the proof decides whether it matters.
      firstDamage = Objects.requireNonNullElse(firstDamage, object.getDamage());
      return;
    }
    List<ScannedFile> segments = ScanTotals.listBlockFiles(object);
    if (coveredState == null
        && segments.stream().anyMatch(segment -> findNewestTs(segment) > filter.untilTs())) {
      coveredState = proof.captureState(lastCoveredSegment);
    }
    for (ScannedFile segment : segments) {
      checkRecordTimes(proof, filter, segment);
      SegmentFooter footer = segment.getFooter().getSegment();
      hasMetLocks |= footer.hasLocks();
      join.addSegment(object.getName(), footer, segment.getJoinInput());
      proof.addSegment(object.getName(), footer);
    }
    if (coveredState == null) {
      lastCoveredSegment = Comparators.max(lastCoveredSegment, object.getName());
    }
    observer.onLogProgress(getProvenTs());
  }

  /**
   * A read to an earlier time stops before this segment, and would lack its record. Where the
   * source logs decisions, any other record may be the late one of a stored lock.
   */
  static void checkRecordTimes(LogProof proof, RecordFilter filter, ScannedFile segment) {
    SegmentFooter footer = segment.getFooter().getSegment();
    long minCommitTs =
        footer.hasDecisions() ? footer.getDecisions().getMinCommitTs() : segment.getMinSelectedTs();
    Scope scope = footer.hasDecisions() ? Scope.TASK : Scope.RANGES;
    if (segment.hasMinSelectedTs()
        && filter.afterTs() < minCommitTs
        && minCommitTs <= filter.untilTs()
        && proof.isContradictedBy(footer, scope, minCommitTs)) {
      throw new UnprovenTimeException(
          filter.untilTs(),
          minCommitTs - 1,
          KeyRange.ALL,
          "object %s has a new record committed at %s, which earlier watermarks had closed"
              .formatted(segment.getName(), Timestamps.format(minCommitTs)));
    }
  }

  /** Returns the latest time that the segment affects. Later reports depend on unexpired locks. */
  private static long findNewestTs(ScannedFile segment) {
    SegmentFooter footer = segment.getFooter().getSegment();
    return Longs.max(
        SegmentFooters.findNewestReportedTs(footer.getReport()),
        segment.getMaxCommitTs(),
        footer.getLocks().getExpiryTs());
  }

  /** Returns the scope that limits the read. A time before the filter's end may need any lock. */
  private Scope getLimitingScope() {
    boolean needsDecisions = proof.getProvenTs() < filter.untilTs() ? hasMetLocks : join.hasLocks();
    return needsDecisions && proof.getProvenTs(Scope.TASK) < proof.getProvenTs()
        ? Scope.TASK
        : Scope.RANGES;
  }

  private long getProvenTs() {
    return Math.min(proof.getProvenTs(getLimitingScope()), filter.untilTs());
  }

  private boolean isProven() {
    return getProvenTs() == filter.untilTs();
  }

  boolean hasOpenGap() {
    return proof.hasOpenGap();
  }

  boolean isComplete() {
    boolean needsPublishedOffsets =
        strictness == BackupScan.Strictness.ALL_OBJECTS
            && filter.untilTs() == backup.getCheckpointTs();
    return isProven()
        && !(needsPublishedOffsets && proof.findMissingPublishedOffsets().isPresent());
  }

  /**
   * Delivers the records of stored locks, and returns the replay state for the end of the filter.
   * Throws if the pass found damage.
   */
  Supplier<ReplayState> finishScan(ScanPipeline pipeline) {
    if (isComplete()
        && (firstDamage == null || strictness == BackupScan.Strictness.NEEDED_OBJECTS)) {
      pipeline.deliverJoinedRecords(join.joinLocks());
      return Objects.requireNonNull(coveredState);
    }
    String cause =
        proof
            .findFork()
            .map(ForkDetector.Fork::describeCause)
            .or(() -> Optional.ofNullable(firstDamage))
            .orElseGet(proof::describeMissingSegment);
    if (isProven()) {
      throw new DamagedBackupException(
          "%s; the other objects still prove %s"
              .formatted(cause, Timestamps.format(filter.untilTs())));
    }
    throw new UnprovenTimeException(
        filter.untilTs(),
        getProvenTs(),
        proof.findLimitingRange(getLimitingScope()).orElse(KeyRange.ALL),
        cause);
  }
}

package io.tidemark.agent.flush;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Preconditions;
import io.tidemark.agent.check.FeedChecker;
import io.tidemark.agent.check.FeedViolationException;
import io.tidemark.api.Change;
import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.ChangeBatch;
import io.tidemark.api.feed.ChangeFeed;
import io.tidemark.api.feed.Decision;
import io.tidemark.api.feed.FlushReport;
import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.api.feed.OpenLock;
import io.tidemark.api.feed.RangeDelete;
import io.tidemark.api.feed.StreamFlush;
import io.tidemark.api.feed.Watermark;
import io.tidemark.api.feed.WatermarkWithLocks;
import io.tidemark.api.source.VersionRecords;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.format.RangeDeletes;
import io.tidemark.archive.proto.RangeDeleteMessage;
import io.tidemark.archive.proto.SegmentFooter;
import io.tidemark.coverage.ReportCodec;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The decisions of one incarnation's agent on one node: what goes into each segment, and what may
 * be reported after an upload. It has no threads or clock, and is not thread-safe.
 *
 * <p>A flush is {@link #beginFlush}, then {@link #sealSegment} while {@link #isFlushing}. The
 * caller uploads every sealed segment and passes its sequence to {@link #acknowledgeUpload}, in any
 * order. A caller that abandons a segment, or gets an exception, discards the run and starts one
 * with a new ID; that run resumes from the committed cursors.
 *
 * <p>Invariant: a cursor or report is returned only when its segment and every earlier segment of
 * the run are stored. Each stream resumes at a committed cursor, so it then has no hole in storage.
 */
public final class FlushRun {
  /**
   * Limits how many later footers become undecodable if one segment is lost, and how many objects a
   * new owner checks.
   */
  private static final int MIN_FULL_REPORT_INTERVAL = 30;

  /** Short flush intervals get longer chains, so that full reports stay a small part of the log. */
  private static final Duration MIN_FULL_REPORT_PERIOD = Duration.ofSeconds(30);

  private static final int MAX_FULL_REPORT_INTERVAL = 120;

  private static final int MAX_READ_BYTES = 1 << 20;

  /** The approximate heap size of a {@link Change} beyond its key and value. */
  private static final int RECORD_OVERHEAD_BYTES = 100;

  /**
   * The fixed parameters of a run.
   *
   * @param startTs records up to this time are omitted, because the base snapshot has their effect
   * @param maxSegmentBytes the approximate heap size of records at which a segment is sealed
   * @param fullReportInterval at least one footer in this many has a full report; the others have
   *     deltas
   */
  public record Settings(
      IncarnationId incarnation,
      KeyRanges ranges,
      long startTs,
      String node,
      int maxSegmentBytes,
      int fullReportInterval) {}

  /** Reads a changelog, as {@link ChangeFeed#readChanges} does. */
  @FunctionalInterface
  public interface ChangeReader {
    ChangeBatch readChanges(GroupId group, OffsetRange offsets, int maxBytes);
  }

  /** What a stored segment permits: sending {@code report}. */
  public record Progress(Optional<FlushReport> report) {}

  private final Settings settings;
  private final long runId;
  private final RegionFilter regionFilter;
  private final FeedChecker feedChecker = new FeedChecker();
  private final StoredLocks storedLocks = new StoredLocks();

  /** For each stream, the offsets that are in storage or in a sealed segment. */
  private final Map<GroupId, OffsetRange> sealedOffsets = new HashMap<>();

  /** The progress of the newest segments, starting with the oldest one that is not stored. */
  private final Deque<Progress> pendingProgress = new ArrayDeque<>();

  private final Set<Long> acknowledgedSequences = new HashSet<>();
  private List<Watermark> flushWatermarks = List.of();
  private Map<GroupId, List<OpenLock>> flushLocks = Map.of();
  private @Nullable FlushReport lastFooterReport;
  private int remainingDeltaCount;
  private long chainDeadlineTs;
  private long nextSequence;
  private long closedTs;

  public FlushRun(Settings settings, long runId) {
    this.settings = settings;
    this.runId = runId;
    regionFilter = new RegionFilter(settings.ranges());
  }

  /** Returns the {@link Settings#fullReportInterval} for a task with {@code flushInterval}. */
  public static int computeFullReportInterval(Duration flushInterval) {
    return Math.clamp(
        MIN_FULL_REPORT_PERIOD.dividedBy(flushInterval),
        MIN_FULL_REPORT_INTERVAL,
        MAX_FULL_REPORT_INTERVAL);
  }

  /**
   * Records the result of {@link ChangeFeed#openStream}. Calling it again skips the records that
   * another leader has stored meanwhile.
   */
  public void resumeStream(GroupId group, OffsetRange storedOffsets) {
    OffsetRange known = sealedOffsets.getOrDefault(group, storedOffsets);
    if (known.first() != storedOffsets.first()) {
      throw new HistoryUnavailableException(
          "the stream of group %s was dropped: it began at offset %d and now begins at %d"
              .formatted(group, known.first(), storedOffsets.first()));
    }
    sealedOffsets.put(group, known.span(storedOffsets));
  }

  /** Starts a flush up to {@code watermarks}, whose streams must have been resumed. */
  public void beginFlush(List<Watermark> watermarks) {
    beginFlushWithLocks(watermarks.stream().map(WatermarkWithLocks::new).toList());
  }

  /** As {@link #beginFlush}, for watermarks that have passed locks. */
  public void beginFlushWithLocks(List<WatermarkWithLocks> closedGroups) {
    checkState(!isFlushing(), "the flush at closedTs=%s has unsealed records", closedTs);
    flushLocks = new HashMap<>();
    for (WatermarkWithLocks closed : closedGroups) {
      closed.locks().forEach(lock -> FeedChecker.checkLock(closed.watermark(), lock));
      flushLocks.put(
          closed.watermark().group(),
          closed.locks().stream().filter(lock -> settings.ranges().contains(lock.key())).toList());
    }
    List<Watermark> watermarks = closedGroups.stream().map(WatermarkWithLocks::watermark).toList();
    // A deposed leader can return a watermark from before the stream was opened.
    flushWatermarks =
        regionFilter.filterWatermarks(watermarks).stream()
            .filter(watermark -> watermark.offset() >= getSealedOffsets(watermark).first())
            .map(watermark -> watermark.dropDependenciesUpTo(settings.startTs()))
            .sorted(Comparator.comparing(Watermark::group))
            .toList();
    flushWatermarks.forEach(watermark -> closedTs = Math.max(closedTs, watermark.closedTs()));
  }

  public boolean isFlushing() {
    return !flushWatermarks.isEmpty();
  }

  /**
   * Seals the next segment of the flush. The last one carries the report and ends the flush.
   *
   * @throws FeedViolationException if a record would make a restore wrong; no new run may follow
   */
  public Segment sealSegment(ChangeReader reader) {
    return sealSegment(reader, settings.maxSegmentBytes());
  }

  /** As {@link #sealSegment(ChangeReader)}, with {@code maxBytes} as the size of this segment. */
  Segment sealSegment(ChangeReader reader, int maxBytes) {
    checkState(isFlushing(), "no flush is in progress");
    List<Change> changes = new ArrayList<>();
    List<Decision> decisions = new ArrayList<>();
    var footer = SegmentFooter.newBuilder();
    int remainingBytes = maxBytes;
    for (Watermark watermark : flushWatermarks) {
      long firstOffset = getSealedOffsets(watermark).last();
      while (remainingBytes > 0 && !isSealed(watermark)) {
        remainingBytes -=
            readBatch(
                reader,
                watermark,
                Math.min(remainingBytes, MAX_READ_BYTES),
                changes,
                decisions,
                footer);
      }
      long lastOffset = getSealedOffsets(watermark).last();
      if (lastOffset > firstOffset) {
        footer
            .addIntervalsBuilder()
            .setGroup(watermark.group().value())
            .setFirstOffset(firstOffset)
            .setLastOffset(lastOffset);
      }
    }
    changes.sort(Change.STORAGE_ORDER);
    feedChecker.checkSegment(
        changes, flushWatermarks.stream().mapToLong(Watermark::closedTs).min().orElseThrow());
    boolean isLastSegment = flushWatermarks.stream().allMatch(this::isSealed);
    if (!isLastSegment) {
      flushWatermarks.forEach(
          watermark ->
              footer.putLineages(watermark.group().value(), watermark.lineage().toMessage()));
    }
    List<OpenLock> locks = new ArrayList<>();
    pendingProgress.add(
        new Progress(isLastSegment ? Optional.of(finishFlush(footer, locks)) : Optional.empty()));
    return new Segment(
        settings.node(),
        runId,
        nextSequence++,
        closedTs,
        changes,
        locks,
        decisions,
        footer.build());
  }

  /** Records that a segment is in storage. Returns the progress that this permits, oldest first. */
  public List<Progress> acknowledgeUpload(long sequence) {
    checkArgument(
        sequence < nextSequence,
        "sequence=%s is not sealed; nextSequence=%s",
        sequence,
        nextSequence);
    if (sequence >= getOldestPendingSequence()) {
      acknowledgedSequences.add(sequence);
    }
    List<Progress> permitted = new ArrayList<>();
    while (acknowledgedSequences.remove(getOldestPendingSequence())) {
      permitted.add(pendingProgress.remove());
    }
    return permitted;
  }

  /** Appends the task's records and decisions of the stream's next batch. Returns the heap size. */
  private int readBatch(
      ChangeReader reader,
      Watermark watermark,
      int maxBytes,
      List<Change> changes,
      List<Decision> decisions,
      SegmentFooter.Builder footer) {
    OffsetRange sealed = getSealedOffsets(watermark);
    var requested = new OffsetRange(sealed.last(), watermark.offset());
    ChangeBatch batch = reader.readChanges(watermark.group(), requested, maxBytes);
    checkState(
        batch.firstOffset() == requested.first()
            && batch.getNextOffset() > requested.first()
            && batch.getNextOffset() <= requested.last(),
        "group %s returned offsets [%s, %s); expected a non-empty prefix of %s",
        watermark.group(),
        batch.firstOffset(),
        batch.getNextOffset(),
        requested);
    int heapBytes = 0;
    for (Change change : batch.changes()) {
      if (isInTask(change.key(), change.commitTs())) {
        feedChecker.checkChange(watermark.group(), change);
        changes.add(change);
        heapBytes += change.getLogicalBytes() + RECORD_OVERHEAD_BYTES;
      }
    }
    for (RangeDelete delete : batch.rangeDeletes()) {
      heapBytes += addRangeDelete(watermark.group(), delete, footer);
    }
    if (batch.decisions() != null) {
      footer.getDecisionsBuilder(); // Present even if there is none.
      batch.decisions().stream()
          .filter(decision -> isInTask(decision.key(), decision.commitTs()))
          .forEach(decisions::add);
    }
    sealedOffsets.put(watermark.group(), new OffsetRange(sealed.first(), batch.getNextOffset()));
    return heapBytes;
  }

  /**
   * Adds the task's part of {@code delete}, which never has the version records. Returns its size.
   */
  private int addRangeDelete(GroupId group, RangeDelete delete, SegmentFooter.Builder footer) {
    int heapBytes = 0;
    if (delete.commitTs() > settings.startTs()) {
      for (RangeDelete part :
          delete.clipToRanges(settings.ranges().subtract(KeyRanges.of(VersionRecords.RANGE)))) {
        feedChecker.checkRangeDelete(group, part);
        RangeDeleteMessage message = RangeDeletes.encodeDelete(part);
        footer.addRangeDeletes(message);
        heapBytes += message.getSerializedSize() + RECORD_OVERHEAD_BYTES;
      }
    }
    return heapBytes;
  }

  private boolean isInTask(Key key, long commitTs) {
    return commitTs > settings.startTs() && settings.ranges().contains(key);
  }

  /** Adds the report to {@code footer}, and the locks that must accompany it to {@code locks}. */
  private FlushReport finishFlush(SegmentFooter.Builder footer, List<OpenLock> locks) {
    List<StreamFlush> streams =
        flushWatermarks.stream()
            .map(watermark -> new StreamFlush(getSealedOffsets(watermark).first(), watermark))
            .toList();
    var report =
        new FlushReport(settings.incarnation(), settings.node(), runId, nextSequence, streams);
    boolean isFullReport = remainingDeltaCount-- == 0 || closedTs >= chainDeadlineTs;
    if (isFullReport) {
      storedLocks.startChain();
      remainingDeltaCount = settings.fullReportInterval() - 1;
      chainDeadlineTs = Timestamps.plus(closedTs, BackupLayout.MAX_REPORT_CHAIN_SPAN);
    }
    footer.setReport(ReportCodec.encodeReport(report, isFullReport ? null : lastFooterReport));
    lastFooterReport = report;
    List<OpenLock> openLocks = new ArrayList<>();
    for (Watermark watermark : flushWatermarks) {
      List<OpenLock> groupLocks = flushLocks.getOrDefault(watermark.group(), List.of());
      feedChecker.addReportedWatermark(watermark, groupLocks);
      openLocks.addAll(groupLocks);
    }
    locks.addAll(storedLocks.selectNewLocks(openLocks, closedTs, footer));
    flushWatermarks = List.of();
    return report;
  }

  private boolean isSealed(Watermark watermark) {
    return getSealedOffsets(watermark).last() >= watermark.offset();
  }

  private OffsetRange getSealedOffsets(Watermark watermark) {
    return Preconditions.checkNotNull(
        sealedOffsets.get(watermark.group()),
        "the stream of group %s was not resumed",
        watermark.group());
  }

  private long getOldestPendingSequence() {
    return nextSequence - pendingProgress.size();
  }
}

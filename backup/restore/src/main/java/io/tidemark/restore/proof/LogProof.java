package io.tidemark.restore.proof;

import com.google.common.collect.Lists;
import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.RegionSet;
import io.tidemark.api.feed.FlushReport;
import io.tidemark.api.feed.Lineage;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.api.feed.RegionWatermark;
import io.tidemark.api.feed.StreamFlush;
import io.tidemark.api.feed.Watermark;
import io.tidemark.api.proto.FlushReportMessage;
import io.tidemark.api.proto.LineageMessage;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.format.SegmentFooters;
import io.tidemark.archive.proto.ReplayState;
import io.tidemark.archive.proto.SegmentFooter;
import io.tidemark.archive.proto.StreamInterval;
import io.tidemark.coverage.Advancer;
import io.tidemark.coverage.Blocker;
import io.tidemark.coverage.DependencyAudit;
import io.tidemark.coverage.ForkDetector;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * Replays segment footers through an {@link Advancer}.
 *
 * <p>Invariant: every write to the ranges with {@code afterTs < commitTs <= getProvenTs()} is in a
 * segment that was added. A watermark counts only once the added segments hold its stream without a
 * hole, so the invariant holds for any subset of the log in any order. Name order proves the most.
 *
 * <p>Memory depends on the number of groups and regions, not of segments. To that end one pass
 * drops reports that wait too long for a hole or for the baseline, so it can prove less than the
 * segments do. {@link #startNextPass} recovers them. There is no I/O. Not thread-safe.
 */
public final class LogProof {
  /** The keys that a proven time is about. Each report is decoded once for both. */
  public enum Scope {
    RANGES,

    /** All keys of the task. The decision of a stored lock can belong to any of them. */
    TASK
  }

  private final IncarnationId incarnation;
  private final Map<GroupId, OffsetRange> publishedStreams;
  private final KeyRanges ranges;
  private final KeyRanges taskRanges;

  /** The advancer of {@link #ranges}, then that of {@link #taskRanges} if they differ. */
  private final List<Advancer> advancers;

  private final ReplayState initialState;
  private final ReportChains chains;
  private final StoredOffsets storedOffsets;
  private final Map<GroupId, OffsetRange> reportedOffsets = new HashMap<>();
  private final BlockedReports blockedReports;

  /** By node, the first segment whose delta could not be decoded since the node's last report. */
  private final Map<String, String> orphanedSegments = new TreeMap<>();

  /** The largest closed timestamp of any decoded report. */
  private long scannedTs;

  /** Starts a proof for all keys of a task. */
  public LogProof(
      IncarnationId incarnation,
      KeyRanges ranges,
      long afterTs,
      Map<GroupId, OffsetRange> publishedStreams,
      ReplayState state) {
    this(incarnation, ranges, ranges, afterTs, publishedStreams, state);
  }

  /**
   * Starts a proof for the writes after {@code afterTs}.
   *
   * @param publishedStreams the offsets that the checkpoint lists
   * @param state what earlier segments, which have no record after {@code afterTs}, established
   */
  public LogProof(
      IncarnationId incarnation,
      KeyRanges ranges,
      KeyRanges taskRanges,
      long afterTs,
      Map<GroupId, OffsetRange> publishedStreams,
      ReplayState state) {
    this(
        incarnation,
        ranges,
        taskRanges,
        _ -> afterTs,
        publishedStreams,
        state,
        new StoredOffsets());
  }

  private LogProof(
      IncarnationId incarnation,
      KeyRanges ranges,
      KeyRanges taskRanges,
      ToLongFunction<Scope> getBaselineTs,
      Map<GroupId, OffsetRange> publishedStreams,
      ReplayState state,
      StoredOffsets storedOffsets) {
    this.incarnation = incarnation;
    this.ranges = ranges;
    this.taskRanges = taskRanges;
    this.initialState = state;
    this.storedOffsets = storedOffsets;
    this.chains = new ReportChains(state);
    this.publishedStreams = new TreeMap<>(publishedStreams);
    this.blockedReports = new BlockedReports(this.publishedStreams, storedOffsets);
    var advancer = new Advancer(incarnation, ranges, getBaselineTs.applyAsLong(Scope.RANGES));
    this.advancers =
        taskRanges.equals(ranges)
            ? List.of(advancer)
            : List.of(
                advancer,
                new Advancer(incarnation, taskRanges, getBaselineTs.applyAsLong(Scope.TASK)));
    state.getStoredIntervalsList().forEach(storedOffsets::addInterval);
    state.getReportedIntervalsList().forEach(this::restoreReportedInterval);
    state
        .getLineagesMap()
        .forEach(
            (group, lineage) -> recordLineage(new GroupId(group), Lineage.fromMessage(lineage)));
  }

  /**
   * Returns a proof that replaces this one, and starts with its proven time and its stored offsets.
   * Pass every footer to its {@link #addReport} again. No report then waits for offsets that a
   * segment holds, and one that waits for the baseline is of no use unless the baseline rises. So a
   * pass that does not raise the proven time has proven everything that the segments can.
   */
  public LogProof startNextPass() {
    return new LogProof(
        incarnation,
        ranges,
        taskRanges,
        this::getProvenTs,
        publishedStreams,
        initialState,
        storedOffsets);
  }

  /**
   * Continues the proof under a later checkpoint. Returns false if that invalidates what has been
   * added: it lists earlier offsets of a stream than the added segments hold, or its lineages have
   * lost entries that one of them has. The proof must then be discarded.
   */
  public boolean adoptPublication(
      Map<GroupId, OffsetRange> streams, Map<GroupId, Lineage> lineages) {
    publishedStreams.putAll(streams);
    lineages.forEach(this::recordLineage);
    return findFork().isEmpty()
        && reportedOffsets.entrySet().stream()
            .allMatch(
                reported ->
                    storedOffsets
                        .findHole(
                            reported.getKey(),
                            extendToPublishedStart(reported.getKey(), reported.getValue()))
                        .isEmpty());
  }

  private OffsetRange extendToPublishedStart(GroupId group, OffsetRange offsets) {
    return new OffsetRange(
        Math.min(offsets.first(), publishedStreams.getOrDefault(group, offsets).first()),
        offsets.last());
  }

  /** Tells the advancers how far a stream is flushed, which later predecessors may depend on. */
  private void restoreReportedInterval(StreamInterval interval) {
    long baselineTs = Math.min(getProvenTs(Scope.RANGES), getProvenTs(Scope.TASK));
    // Each later report below closedTs would count as reordered, and be merged region by region.
    var watermark =
        new Watermark(
            new GroupId(interval.getGroup()),
            interval.getLastOffset(),
            /* closedTs= */ 1,
            /* retentionTs= */ baselineTs,
            RegionSet.EMPTY);
    mergeReport(
        new FlushReport(
            incarnation,
            "compaction",
            0,
            0,
            List.of(new StreamFlush(interval.getFirstOffset(), watermark))));
  }

  /**
   * Adds a segment whose records the caller has read.
   *
   * @throws DamagedObjectException if {@code footer} is malformed
   */
  public void addSegment(String name, SegmentFooter footer) {
    addFooter(name, footer, footer.getIntervalsList());
  }

  /**
   * As {@link #addSegment}, if the caller has not read the records: they do not count as stored.
   */
  public void addReport(String name, SegmentFooter footer) {
    addFooter(name, footer, List.of());
  }

  private void addFooter(String name, SegmentFooter footer, List<StreamInterval> readIntervals) {
    try {
      SegmentFooters.getLineages(footer).forEach(this::recordLineage);
      // After a fork, reused offsets must not fill a hole for a later pass.
      if (findFork().isEmpty()) {
        readIntervals.forEach(storedOffsets::addInterval);
      }
      readIntervals.forEach(interval -> mergeUnblockedReports(new GroupId(interval.getGroup())));
      if (footer.hasReport()) {
        decodeAndMergeReport(name, footer.getReport());
      }
    } catch (InvalidInputException | IllegalArgumentException e) {
      throw new DamagedObjectException(name, "has a malformed footer: " + e.getMessage());
    }
    advancers.forEach(LogProof::raiseBaselineToMinimum);
  }

  /**
   * A higher baseline can release gated spans and deferred reports, and so raise the minimum again.
   */
  private static void raiseBaselineToMinimum(Advancer advancer) {
    for (OptionalLong minimumTs = advancer.findMinimumTs();
        minimumTs.isPresent() && minimumTs.getAsLong() > advancer.getBaselineTs();
        minimumTs = advancer.findMinimumTs()) {
      advancer.raiseBaseline(minimumTs.getAsLong());
    }
  }

  private void recordLineage(GroupId group, Lineage lineage) {
    advancers.forEach(advancer -> advancer.getForkDetector().recordLineage(group, lineage));
  }

  private void decodeAndMergeReport(String segment, FlushReportMessage message) {
    List<FlushReport> reports = chains.decodeReports(message);
    if (reports.isEmpty() && !chains.hasDecoded(message)) {
      orphanedSegments.putIfAbsent(message.getNode(), segment);
    }
    reports.forEach(report -> addDecodedReport(segment, report));
  }

  private void addDecodedReport(String segment, FlushReport report) {
    orphanedSegments.remove(report.node());
    for (StreamFlush stream : report.streams()) {
      blockedReports.addStream(segment, report, simplifyStream(stream));
      mergeUnblockedReports(stream.getGroup());
      scannedTs = Math.max(scannedTs, stream.watermark().closedTs());
    }
  }

  /** A lock on all keys equals a lower closed timestamp, which costs nothing per region. */
  private static StreamFlush simplifyStream(StreamFlush stream) {
    Watermark watermark = stream.watermark();
    if (!Lists.transform(watermark.lockedRegions(), RegionWatermark::range)
        .equals(List.of(KeyRange.ALL))) {
      return stream;
    }
    return new StreamFlush(stream.firstOffset(), watermark.lowerToOldestLock());
  }

  private void mergeUnblockedReports(GroupId group) {
    blockedReports.releaseReports(group, this::mergeReport);
  }

  private void mergeReport(FlushReport report) {
    advancers.forEach(advancer -> advancer.mergeReport(report));
    report
        .streams()
        .forEach(
            stream ->
                reportedOffsets.merge(stream.getGroup(), stream.getOffsets(), OffsetRange::span));
  }

  /**
   * Returns whether a segment that has not been added contradicts the proof: it has a record at a
   * proven time, and is not a second upload of offsets that an added segment holds.
   *
   * @param minCommitTs the earliest of its records that are in {@code scope} and after {@code
   *     afterTs}
   */
  public boolean isContradictedBy(SegmentFooter footer, Scope scope, long minCommitTs) {
    return minCommitTs <= getProvenTs(scope)
        && findFork(scope).isEmpty()
        && footer.getIntervalsList().stream().noneMatch(storedOffsets::overlapsInterval);
  }

  /** Returns whether a report still waits for its parent or for earlier offsets of a stream. */
  public boolean hasOpenGap() {
    return chains.hasWaitingDelta() || blockedReports.hasReports();
  }

  public long getProvenTs() {
    return getProvenTs(Scope.RANGES);
  }

  public long getProvenTs(Scope scope) {
    return getAdvancer(scope).getBaselineTs();
  }

  private Advancer getAdvancer(Scope scope) {
    return scope == Scope.RANGES ? advancers.getFirst() : advancers.getLast();
  }

  /** Returns the fork, if any, past which nothing can be proven. */
  public Optional<ForkDetector.Fork> findFork() {
    return findFork(Scope.RANGES).or(() -> findFork(Scope.TASK));
  }

  /** See {@link DependencyAudit#findFirstUncheckedTs}. A published time needs no such check. */
  public OptionalLong findFirstUncheckedTs() {
    return getAdvancer(Scope.TASK).getForkDetector().getAudit().findFirstUncheckedTs();
  }

  private Optional<ForkDetector.Fork> findFork(Scope scope) {
    return getAdvancer(scope).getForkDetector().findFork();
  }

  /** Describes the first offsets that the checkpoint lists and no added segment holds. */
  public Optional<String> findMissingPublishedOffsets() {
    return publishedStreams.entrySet().stream()
        .flatMap(
            stream ->
                storedOffsets.findHole(stream.getKey(), stream.getValue()).stream()
                    .map(
                        hole ->
                            "no segment holds offsets %s of group %s, which the checkpoint lists"
                                .formatted(hole, stream.getKey())))
        .findFirst();
  }

  /** Names, as exactly as the remaining objects allow, the segment that the proof lacks. */
  public String describeMissingSegment() {
    return blockedReports
        .describeFirstHole()
        .or(
            () ->
                orphanedSegments.entrySet().stream()
                    .findFirst()
                    .map(
                        orphan ->
                            "the segment of node %s that precedes %s is missing"
                                .formatted(orphan.getKey(), orphan.getValue())))
        .or(this::findMissingPublishedOffsets)
        .orElse("the last segments of the log are missing");
  }

  /** Returns a range of {@code scope} that is proven no further than all of it. */
  public Optional<KeyRange> findLimitingRange(Scope scope) {
    return getAdvancer(scope).findBlockers(1).stream().findFirst().map(Blocker::range);
  }

  /**
   * Captures what the segments so far have established. The state is encoded on demand, because
   * whole reports are large and only compaction needs them.
   */
  public Supplier<ReplayState> captureState(String lastSegment) {
    Map<Integer, LineageMessage> lineages = new TreeMap<>();
    getAdvancer(Scope.RANGES)
        .getForkDetector()
        .exportLineages()
        .forEach((group, lineage) -> lineages.put(group.value(), lineage.toMessage()));
    ReplayState offsets =
        ReplayState.newBuilder()
            .putAllLineages(lineages)
            .setLastSegment(lastSegment)
            .addAllStoredIntervals(storedOffsets.listIntervals())
            .addAllReportedIntervals(
                reportedOffsets.entrySet().stream()
                    .sorted(Map.Entry.comparingByKey())
                    .map(stream -> StoredOffsets.toInterval(stream.getKey(), stream.getValue()))
                    .toList())
            .build();
    List<DecodedRun> runs = chains.listRuns();
    return () -> {
      ReplayState.Builder state = offsets.toBuilder().setScannedTs(scannedTs);
      runs.forEach(run -> run.encodeRun(state));
      return state.build();
    };
  }
}

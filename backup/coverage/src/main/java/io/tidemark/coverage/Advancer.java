package io.tidemark.coverage;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Sets;
import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.RegionSet;
import io.tidemark.api.feed.FinalWatermark;
import io.tidemark.api.feed.FlushReport;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.api.feed.Predecessor;
import io.tidemark.api.feed.Watermark;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Computes, from flush reports alone, the highest timestamp up to which one incarnation's ranges
 * are in backup storage. The owner feeds it live reports, and restore feeds it segment footers.
 *
 * <p>Reports may be lost, duplicated or reordered. An instance belongs to one owner epoch and one
 * incarnation, and is replaced rather than reset. It has no threads, clock or I/O, and is not
 * thread-safe.
 */
public final class Advancer {
  /** Past this count a group's newest deferred report replaces the previous one. */
  private static final int MAX_DEFERRED_REPORTS_PER_GROUP = 64;

  /** A dependency, its epoch, its group ID and the reference to it. */
  public static final long DEPENDENCY_HEAP_BYTES = 88;

  private final IncarnationId incarnation;
  private final CoverageMap map;
  private final GatedSpans gatedSpans;
  private final ForkDetector forkDetector = new ForkDetector();
  private final Map<GroupId, GroupCoverage> groups = new HashMap<>();
  private final Map<GroupId, GroupReport> latestReports = new HashMap<>();
  private final Map<GroupId, OffsetRange> flushedOffsets = new HashMap<>();
  private final ListMultimap<GroupId, GroupReport> deferredReports =
      MultimapBuilder.treeKeys().arrayListValues().build();
  private long baselineTs;
  private long reportHeapBytes;

  /**
   * Creates an advancer in which all of {@code ranges} is unknown.
   *
   * @param baselineTs the start time or the published checkpoint, whichever is higher
   */
  public Advancer(IncarnationId incarnation, KeyRanges ranges, long baselineTs) {
    this(incarnation, ranges, baselineTs, PairRunner.SERIAL);
  }

  /** {@code runner} can give the merge of many full states a second thread. */
  public Advancer(IncarnationId incarnation, KeyRanges ranges, long baselineTs, PairRunner runner) {
    this.incarnation = incarnation;
    this.map = new CoverageMap(ranges, runner);
    this.gatedSpans = new GatedSpans(map, this::isFlushed);
    this.baselineTs = baselineTs;
  }

  /** Merges {@code report}, or ignores it if it belongs to another incarnation. */
  public void mergeReport(FlushReport report) {
    mergeReports(List.of(report));
  }

  /** Equals merging each report in turn, but is several times faster for many full states. */
  public void mergeReports(List<FlushReport> reports) {
    for (FlushReport report : reports) {
      if (report.incarnation().equals(incarnation)) {
        report
            .streams()
            .forEach(stream -> mergeGroupReport(new GroupReport(report.node(), stream)));
      }
    }
    map.attachQueuedRanges();
  }

  /** Records that every write up to {@code timestamp} is known to be in storage. */
  public void raiseBaseline(long timestamp) {
    if (timestamp <= baselineTs) {
      return;
    }
    baselineTs = timestamp;
    List<GroupReport> reports = List.copyOf(deferredReports.values());
    deferredReports.clear();
    reports.forEach(this::mergeGroupReport);
    map.attachQueuedRanges();
    gatedSpans.retryAllGroups();
  }

  public long getBaselineTs() {
    return baselineTs;
  }

  /**
   * Returns the timestamp that the reports prove, or empty if any range is unreported. No time
   * after a fork is proven.
   */
  public OptionalLong findMinimumTs() {
    OptionalLong minimumTs = map.findMinimumTs();
    Optional<ForkDetector.Fork> fork = forkDetector.findFork();
    return minimumTs.isPresent() && fork.isPresent()
        ? OptionalLong.of(Math.min(minimumTs.getAsLong(), fork.get().lastValidTs()))
        : minimumTs;
  }

  /** Returns the detector that sees every report. The caller adds the lineages in storage. */
  public ForkDetector getForkDetector() {
    return forkDetector;
  }

  /** Returns the stored offsets of each stream on which the minimum depends. */
  public ImmutableSortedMap<GroupId, OffsetRange> getStreams() {
    return ImmutableSortedMap.copyOf(flushedOffsets);
  }

  /** Returns up to {@code limit} ranges that hold the minimum. Scans the map. */
  public List<Blocker> findBlockers(int limit) {
    OptionalLong minimumTs = map.findMinimumTs();
    return findBlockers(limit, minimumTs.isPresent() ? minimumTs.getAsLong() + 1 : Long.MIN_VALUE);
  }

  /**
   * Returns up to {@code limit} ranges that are unknown or below {@code targetTs}. Scans the map.
   */
  public List<Blocker> findBlockers(int limit, long targetTs) {
    return new BlockerFinder(map, gatedSpans, latestReports, deferredReports.values(), targetTs)
        .findBlockers(limit);
  }

  /** See {@link CoverageMap#summarizeSpans}. */
  public List<Span> summarizeSpans(int maxSliceCount) {
    return map.summarizeSpans(maxSliceCount);
  }

  /** Returns the merged report with the highest closed timestamp of each group. */
  public List<GroupReport> listLatestReports() {
    return List.copyOf(latestReports.values());
  }

  /**
   * Returns the bytes that the map and each group's latest report have allocated for regions and
   * dependencies.
   */
  public long countHeapBytes() {
    return map.countHeapBytes() + reportHeapBytes;
  }

  /** Streams the coverage of {@code range}. The advancer must not change meanwhile. */
  public Stream<Span> streamSpans(KeyRange range) {
    return map.streamSpans(range);
  }

  private void mergeGroupReport(GroupReport report) {
    Watermark watermark = report.getWatermark();
    GroupId group = watermark.group();
    forkDetector.recordWatermark(watermark);
    if (forkDetector.findFork().isPresent()) {
      // Any group may now roll back a lock whose transaction had committed before the fork.
      return;
    }
    if (watermark.retentionTs() > baselineTs) {
      // The group may have dropped predecessors whose writes are not known to be in storage.
      deferReport(group, report);
      return;
    }
    List<FinalWatermark> releasedRegions = listNewReleasedRegions(watermark);
    flushedOffsets.merge(group, report.stream().getOffsets(), OffsetRange::span);
    recordLatestReport(report);

    List<ConditionalSpan> exceptions = listExceptions(watermark);
    var exceptionRanges = new KeyRanges(Lists.transform(exceptions, ConditionalSpan::range));
    groups
        .computeIfAbsent(group, _ -> new GroupCoverage(map, watermark.closedTs()))
        .mergeRegions(watermark.regions().subtract(exceptionRanges), watermark.closedTs());
    for (ConditionalSpan span : ConditionalSpan.overlaySpans(exceptions)) {
      watermark
          .regions()
          .clip(span.range())
          .forEach(part -> gatedSpans.mergeOrGate(span.withRange(part)));
    }
    releasedRegions.forEach(this::mergeFinalWatermark);
    gatedSpans.retryGroup(group);
  }

  @SuppressWarnings("ReferenceEquality") // A delta without region changes keeps its parent's set.
  private void recordLatestReport(GroupReport report) {
    Watermark next = report.getWatermark();
    GroupReport latest = latestReports.get(next.group());
    if (latest != null && latest.getWatermark().closedTs() > next.closedTs()) {
      return;
    }
    latestReports.put(next.group(), report);
    RegionSet knownRegions = latest == null ? RegionSet.EMPTY : latest.getWatermark().regions();
    int knownDependencyCount = latest == null ? 0 : latest.getWatermark().dependencies().size();
    reportHeapBytes += DEPENDENCY_HEAP_BYTES * (next.dependencies().size() - knownDependencyCount);
    if (next.regions() != knownRegions) {
      reportHeapBytes += next.regions().countHeapBytes() - knownRegions.countHeapBytes();
    }
  }

  private void deferReport(GroupId group, GroupReport report) {
    List<GroupReport> reports = deferredReports.get(group);
    if (reports.size() == MAX_DEFERRED_REPORTS_PER_GROUP) {
      reports.removeLast();
    }
    reports.add(report);
  }

  /** Returns the possibly overlapping ranges that a lock or an unflushed predecessor holds back. */
  private List<ConditionalSpan> listExceptions(Watermark watermark) {
    List<ConditionalSpan> spans = listGatedRanges(watermark.predecessors(), watermark.closedTs());
    watermark
        .lockedRegions()
        .forEach(
            region ->
                spans.add(
                    ConditionalSpan.of(
                        region.range(), Math.min(region.resolvedTs(), watermark.closedTs()))));
    return spans;
  }

  /**
   * Omits the final watermarks of the group's latest merged report, which are already merged or
   * gated. A decoded delta shares them with its parent, so identity finds them without loading
   * keys.
   */
  private List<FinalWatermark> listNewReleasedRegions(Watermark watermark) {
    GroupReport latest = latestReports.get(watermark.group());
    if (latest == null) {
      return watermark.releasedRegions();
    }
    if (latest.getWatermark().releasedRegions().equals(watermark.releasedRegions())) {
      return List.of();
    }
    Set<FinalWatermark> merged = Sets.newIdentityHashSet();
    merged.addAll(latest.getWatermark().releasedRegions());
    return watermark.releasedRegions().stream()
        .filter(released -> !merged.contains(released))
        .toList();
  }

  private void mergeFinalWatermark(FinalWatermark released) {
    List<ConditionalSpan> spans = listGatedRanges(released.predecessors(), released.resolvedTs());
    spans.add(ConditionalSpan.of(released.range(), released.resolvedTs()));
    for (ConditionalSpan span : ConditionalSpan.overlaySpans(spans)) {
      span.range()
          .intersect(released.range())
          .ifPresent(part -> gatedSpans.mergeOrGate(span.withRange(part)));
    }
  }

  private List<ConditionalSpan> listGatedRanges(List<Predecessor> predecessors, long timestamp) {
    List<ConditionalSpan> spans = new ArrayList<>();
    for (Predecessor predecessor : predecessors) {
      if (!isFlushed(predecessor)) {
        spans.add(ConditionalSpan.of(predecessor, timestamp));
      }
    }
    return spans;
  }

  private boolean isFlushed(Predecessor predecessor) {
    if (predecessor.handoffTs() <= baselineTs) {
      return true;
    }
    OffsetRange offsets = flushedOffsets.get(predecessor.group());
    return offsets != null && offsets.last() >= predecessor.offset();
  }
}

package io.tidemark.coverage;

import static java.util.Comparator.comparingLong;

import io.tidemark.api.GroupId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.feed.Watermark;
import io.tidemark.coverage.Blocker.Reason;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Explains why spans of a coverage map are unknown or below {@code targetTs}. */
record BlockerFinder(
    CoverageMap map,
    GatedSpans gatedSpans,
    Map<GroupId, GroupReport> latestReports,
    Collection<GroupReport> deferredReports,
    long targetTs) {

  /** Gives gated ranges up to half of the limit, which a stalled group's own regions would fill. */
  List<Blocker> findBlockers(int limit) {
    List<Blocker> gated =
        gatedSpans
            .streamGates()
            .flatMap(
                gate ->
                    map.streamSpansBelow(gate.range(), targetTs)
                        .map(span -> explainGatedSpan(span, gate.awaited().group())))
            .distinct()
            .limit(Math.ceilDiv(limit, 2))
            .toList();
    Stream<Blocker> others =
        new KeyRanges(gated.stream().map(Blocker::range).toList())
            .complement().ranges().stream()
                .flatMap(range -> map.streamSpansBelow(range, targetTs))
                .limit(limit - gated.size())
                .map(this::explainSpan);
    return Stream.concat(gated.stream(), others).toList();
  }

  private Blocker explainSpan(Span span) {
    return findNewestReport(deferredReports, span.range())
        .map(report -> createBlocker(span, Reason.RETENTION, report))
        .or(
            () ->
                gatedSpans
                    .streamGates()
                    .filter(gate -> gate.range().encloses(span.range()))
                    .findFirst()
                    .map(gate -> explainGatedSpan(span, gate.awaited().group())))
        .or(
            () ->
                findNewestReport(latestReports.values(), span.range())
                    .map(
                        report ->
                            createBlocker(
                                span,
                                isHeldByLock(span.range(), report.getWatermark())
                                    ? Reason.LOCK
                                    : Reason.NO_REPORT,
                                report)))
        .orElseGet(() -> new Blocker(span.range(), span.timestamp(), Reason.NO_REPORT, null, null));
  }

  /** A lock in a report that is itself too old is not the cause: it may have ended long ago. */
  private boolean isHeldByLock(KeyRange range, Watermark watermark) {
    return watermark.closedTs() >= targetTs
        && watermark.lockedRegions().stream()
            .anyMatch(region -> region.resolvedTs() < targetTs && region.range().overlaps(range));
  }

  private Blocker explainGatedSpan(Span span, GroupId awaitedGroup) {
    GroupReport report = latestReports.get(awaitedGroup);
    return new Blocker(
        span.range(),
        span.timestamp(),
        Reason.PREDECESSOR,
        awaitedGroup,
        report == null ? null : report.node());
  }

  private static Optional<GroupReport> findNewestReport(
      Collection<GroupReport> reports, KeyRange range) {
    return reports.stream()
        .filter(report -> !report.getWatermark().regions().findOverlapping(range).isEmpty())
        .max(comparingLong(report -> report.getWatermark().closedTs()));
  }

  private static Blocker createBlocker(Span span, Reason reason, GroupReport report) {
    return new Blocker(
        span.range(), span.timestamp(), reason, report.stream().getGroup(), report.node());
  }
}

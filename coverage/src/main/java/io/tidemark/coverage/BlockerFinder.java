package io.tidemark.coverage;

import static java.util.Comparator.comparingLong;

import io.tidemark.api.GroupId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.coverage.Blocker.Reason;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Explains why the lowest spans of a coverage map are behind. */
record BlockerFinder(
    CoverageMap map, GatedSpans gatedSpans, Map<GroupId, GroupReport> latestReports) {
  /**
   * Lists gated ranges first, since a stalled group's own regions would otherwise fill the limit.
   */
  List<Blocker> findBlockers(int limit) {
    List<Blocker> gated =
        gatedSpans
            .streamGates()
            .flatMap(
                gate ->
                    map.streamLowestSpans(gate.range())
                        .map(
                            span ->
                                createBlocker(span, Reason.PREDECESSOR, gate.awaited().group())))
            .distinct()
            .limit(limit)
            .toList();
    Stream<Blocker> others =
        new KeyRanges(gated.stream().map(Blocker::range).toList())
            .complement().ranges().stream()
                .flatMap(map::streamLowestSpans)
                .limit(limit - gated.size())
                .map(this::explainSpan);
    return Stream.concat(gated.stream(), others).toList();
  }

  private Blocker explainSpan(Span span) {
    KeyRange range = span.range();
    return latestReports.values().stream()
        .map(GroupReport::getWatermark)
        .filter(watermark -> !watermark.regions().findOverlapping(range).isEmpty())
        .max(comparingLong(watermark -> watermark.closedTs()))
        .map(
            watermark -> {
              boolean locked =
                  watermark.lockedRegions().stream()
                      .anyMatch(region -> region.range().overlaps(range));
              return createBlocker(
                  span, locked ? Reason.LOCK : Reason.NO_REPORT, watermark.group());
            })
        .orElseGet(() -> new Blocker(range, span.timestamp(), Reason.NO_REPORT, null, null));
  }

  private Blocker createBlocker(Span span, Reason reason, GroupId group) {
    GroupReport report = latestReports.get(group);
    return new Blocker(
        span.range(), span.timestamp(), reason, group, report == null ? null : report.node());
  }
}

package io.tidemark.restore.proof;

import io.tidemark.api.GroupId;
import io.tidemark.api.feed.FlushReport;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.api.feed.StreamFlush;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Holds each report until the stored offsets cover its stream without a hole. Not thread-safe. */
final class BlockedReports {
  /** Past this count a group's newest report replaces the previous one. */
  private static final int MAX_REPORTS_PER_GROUP = 16;

  private record BlockedReport(String segment, FlushReport report) {
    StreamFlush getStream() {
      return report.streams().getFirst();
    }
  }

  private final Map<GroupId, OffsetRange> publishedStreams;
  private final StoredOffsets storedOffsets;
  private final Map<GroupId, List<BlockedReport>> reportsByGroup = new HashMap<>();

  BlockedReports(Map<GroupId, OffsetRange> publishedStreams, StoredOffsets storedOffsets) {
    this.publishedStreams = publishedStreams;
    this.storedOffsets = storedOffsets;
  }

  /** Adds the part of {@code report} that is {@code stream}, found in {@code segment}. */
  void addStream(String segment, FlushReport report, StreamFlush stream) {
    List<BlockedReport> reports = getReports(stream.getGroup());
    if (reports.size() == MAX_REPORTS_PER_GROUP) {
      reports.removeLast();
    }
    var streamReport =
        new FlushReport(
            report.incarnation(),
            report.node(),
            report.runId(),
            report.sequence(),
            List.of(stream));
    reports.add(new BlockedReport(segment, streamReport));
  }

  /**
   * Removes the reports of {@code group} that have no hole, and passes them to {@code consumer}.
   */
  void releaseReports(GroupId group, Consumer<FlushReport> consumer) {
    for (Iterator<BlockedReport> reports = getReports(group).iterator(); reports.hasNext(); ) {
      BlockedReport blocked = reports.next();
      if (findHole(blocked.getStream()).isEmpty()) {
        reports.remove();
        consumer.accept(blocked.report());
      }
    }
  }

  boolean hasReports() {
    return reportsByGroup.values().stream().anyMatch(reports -> !reports.isEmpty());
  }

  /** Describes the hole that blocks the earliest segment's report. */
  Optional<String> describeFirstHole() {
    return new TreeMap<>(reportsByGroup)
        .values().stream()
            .flatMap(List::stream)
            .min(Comparator.comparing(BlockedReport::segment))
            .map(
                blocked ->
                    "the segment with offsets %s of group %s, which precedes %s, is missing"
                        .formatted(
                            findHole(blocked.getStream()).orElseThrow(),
                            blocked.getStream().getGroup(),
                            blocked.segment()));
  }

  private List<BlockedReport> getReports(GroupId group) {
    return reportsByGroup.computeIfAbsent(group, _ -> new ArrayList<>());
  }

  private Optional<OffsetRange> findHole(StreamFlush stream) {
    OffsetRange published = publishedStreams.getOrDefault(stream.getGroup(), stream.getOffsets());
    long firstOffset = Math.min(stream.firstOffset(), published.first());
    return storedOffsets.findHole(
        stream.getGroup(), new OffsetRange(firstOffset, stream.watermark().offset()));
  }
}

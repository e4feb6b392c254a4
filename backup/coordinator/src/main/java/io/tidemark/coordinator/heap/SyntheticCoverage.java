package io.tidemark.coordinator.heap;

import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.RegionSet;
import io.tidemark.api.feed.FlushReport;
import io.tidemark.api.feed.StreamFlush;
import io.tidemark.api.feed.Watermark;
import io.tidemark.coverage.Advancer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Builds the owner's data structures for given regions, without any node. */
public final class SyntheticCoverage {
  private static final IncarnationId INCARNATION = new IncarnationId("synthetic");

  private SyntheticCoverage() {}

  /** Returns an advancer that accepts the reports of {@link #createReports}. */
  public static Advancer createAdvancer() {
    return new Advancer(INCARNATION, KeyRanges.ALL, /* baselineTs= */ 0);
  }

  /** Assigns {@code regions} to the groups in turn, so that no neighbors share a span. */
  public static List<FlushReport> createReports(List<KeyRange> regions, int groupCount) {
    List<FlushReport> reports = new ArrayList<>();
    for (int group = 0; group < groupCount; group++) {
      List<KeyRange> groupRegions =
          IntStream.iterate(group, index -> index < regions.size(), index -> index + groupCount)
              .mapToObj(regions::get)
              .toList();
      var watermark =
          new Watermark(
              new GroupId(group + 1),
              /* offset= */ 0,
              /* closedTs= */ group + 1,
              /* retentionTs= */ 0,
              RegionSet.copyOf(groupRegions));
      reports.add(
          new FlushReport(
              INCARNATION,
              "node",
              /* runId= */ 1,
              /* sequence= */ 1,
              List.of(new StreamFlush(0, watermark))));
    }
    return reports;
  }
}

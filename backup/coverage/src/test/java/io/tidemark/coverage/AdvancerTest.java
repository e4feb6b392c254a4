package io.tidemark.coverage;

import static io.tidemark.coverage.ReportGenerator.INCARNATION;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.RegionSet;
import io.tidemark.api.feed.FlushReport;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.api.feed.Predecessor;
import io.tidemark.api.feed.RegionWatermark;
import io.tidemark.api.feed.StreamFlush;
import io.tidemark.api.feed.Watermark;
import io.tidemark.coverage.Blocker.Reason;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class AdvancerTest {
  private static final GroupId SOURCE = new GroupId(1);
  private static final GroupId TARGET = new GroupId(2);
  private static final KeyRange LEFT = KeyRange.ofUtf8("", "m");
  private static final KeyRange RIGHT = KeyRange.ofUtf8("m", "");

  private final Advancer advancer = new Advancer(INCARNATION, KeyRanges.ALL, 5);

  @Test
  void holdsAtRangeThatIsNoLongerReported() {
    advancer.mergeReport(createReport(SOURCE, 1, 10, List.of(), LEFT));
    assertThat(advancer.findMinimumTs()).isEmpty();
    advancer.mergeReport(createReport(SOURCE, 1, 20, List.of(), LEFT, RIGHT));
    advancer.mergeReport(createReport(SOURCE, 1, 30, List.of(), LEFT));

    assertThat(advancer.findMinimumTs()).hasValue(20);
    assertThat(advancer.findBlockers(5))
        .containsExactly(new Blocker(RIGHT, OptionalLong.of(20), Reason.NO_REPORT, null, null));
  }

  @Test
  void gatesMovedRegionUntilItsSourceFlushes() {
    advancer.mergeReport(createReport(SOURCE, 3, 10, List.of(), LEFT, RIGHT));
    advancer.mergeReport(
        createReport(TARGET, 0, 30, List.of(new Predecessor(RIGHT, SOURCE, 8, 15)), RIGHT));
    assertThat(advancer.findBlockers(5))
        .containsExactly(
            new Blocker(RIGHT, OptionalLong.of(10), Reason.PREDECESSOR, SOURCE, "node-1"),
            new Blocker(LEFT, OptionalLong.of(10), Reason.NO_REPORT, SOURCE, "node-1"));

    advancer.mergeReport(createReport(SOURCE, 8, 40, List.of(), LEFT));
    assertThat(advancer.findMinimumTs()).hasValue(30);
    assertThat(advancer.getStreams())
        .isEqualTo(Map.of(SOURCE, new OffsetRange(0, 8), TARGET, new OffsetRange(0, 0)));
  }

  @Test
  void namesLockedRegion() {
    advancer.mergeReport(
        createReport(
            new Watermark(
                SOURCE,
                0,
                30,
                0,
                RegionSet.of(LEFT, RIGHT),
                List.of(new RegionWatermark(LEFT, 12)),
                List.of(),
                List.of())));
    assertThat(advancer.findBlockers(5))
        .containsExactly(new Blocker(LEFT, OptionalLong.of(12), Reason.LOCK, SOURCE, "node-1"));
  }

  @Test
  void defersReportWhoseRetentionIsAboveTheBaseline() {
    advancer.mergeReport(createReport(new Watermark(SOURCE, 0, 30, 6, RegionSet.of(KeyRange.ALL))));
    assertThat(advancer.findMinimumTs()).isEmpty();
    advancer.raiseBaseline(6);
    assertThat(advancer.findMinimumTs()).hasValue(30);
  }

  @Test
  void ignoresOtherIncarnation() {
    var successor = new Advancer(new IncarnationId("second"), KeyRanges.ALL, 5);
    successor.mergeReport(createReport(SOURCE, 0, 30, List.of(), KeyRange.ALL));
    assertThat(successor.findMinimumTs()).isEmpty();
    assertThat(successor.getStreams()).isEmpty();
  }

  private static FlushReport createReport(
      GroupId group,
      long offset,
      long closedTs,
      List<Predecessor> predecessors,
      KeyRange... regions) {
    return createReport(
        new Watermark(
            group, offset, closedTs, 0, RegionSet.of(regions), List.of(), predecessors, List.of()));
  }

  private static FlushReport createReport(Watermark watermark) {
    return new FlushReport(
        INCARNATION,
        "node-" + watermark.group(),
        1,
        watermark.closedTs(),
        List.of(new StreamFlush(0, watermark)));
  }
}

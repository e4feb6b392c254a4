package io.tidemark.compactor;

import static io.tidemark.restore.TestBackup.LAYOUT;
import static io.tidemark.restore.TestBackup.START_TS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Timestamps;
import io.tidemark.api.proto.FlushReportMessage;
import io.tidemark.archive.proto.ReplayState;
import io.tidemark.archive.proto.SegmentFooter;
import io.tidemark.archive.proto.StreamInterval;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each case differs from a covered segment in one respect. */
class SegmentCoverageTest {
  private static final long RUN_ID = 7;
  private static final String NAME =
      LAYOUT.getSegmentName(Timestamps.toInstant(START_TS), "node-1", RUN_ID, 3);

  private final SegmentCoverage coverage =
      new SegmentCoverage(
          LAYOUT,
          START_TS,
          ReplayState.newBuilder()
              .addStoredIntervals(createInterval(10))
              .addReportedIntervals(createInterval(10))
              .addParentReports(FlushReportMessage.newBuilder().setRunId(RUN_ID).setSequence(3))
              .build());
  private final SegmentFooter.Builder footer = SegmentFooter.newBuilder();

  @BeforeEach
  void createCoveredSegment() {
    footer.addIntervals(createInterval(10));
    footer
        .getReportBuilder()
        .setRunId(RUN_ID)
        .setSequence(3)
        .addStreamsBuilder()
        .setGroup(1)
        .setOffset(10)
        .setClosedTs(START_TS);
    assertThat(coverage.coversSegment(NAME, footer.build())).isTrue();
  }

  @Test
  void keepsSegmentWithAnOffsetThatIsNotCompacted() {
    footer.setIntervals(0, createInterval(11));
    assertThat(coverage.coversSegment(NAME, footer.build())).isFalse();
  }

  @Test
  void keepsSegmentWhoseReportProvesALaterTime() {
    footer.getReportBuilder().getStreamsBuilder(0).setClosedTs(START_TS + 1);
    assertThat(coverage.coversSegment(NAME, footer.build())).isFalse();
  }

  @Test
  void keepsSegmentWhoseFinalWatermarkProvesALaterTime() {
    footer
        .getReportBuilder()
        .getStreamsBuilder(0)
        .addAddedReleasedRegionsBuilder()
        .setResolvedTs(START_TS + 1);
    assertThat(coverage.coversSegment(NAME, footer.build())).isFalse();
  }

  @Test
  void keepsSegmentThatReportsALaterOffset() {
    footer.getReportBuilder().getStreamsBuilder(0).setOffset(11);
    assertThat(coverage.coversSegment(NAME, footer.build())).isFalse();
  }

  @Test
  void keepsSegmentThatCanBeTheParentOfALaterReport() {
    footer.getReportBuilder().setSequence(4);
    assertThat(coverage.coversSegment(NAME, footer.build())).isFalse();
  }

  private static StreamInterval createInterval(long lastOffset) {
    return StreamInterval.newBuilder().setGroup(1).setLastOffset(lastOffset).build();
  }
}

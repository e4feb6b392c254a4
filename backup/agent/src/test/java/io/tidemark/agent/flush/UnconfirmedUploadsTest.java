package io.tidemark.agent.flush;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.tidemark.api.GroupId;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.api.proto.FlushReportMessage;
import io.tidemark.api.proto.SegmentReference;
import io.tidemark.api.proto.UploadFeedback;
import io.tidemark.archive.proto.SegmentFooter;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class UnconfirmedUploadsTest {
  private static final GroupId GROUP = new GroupId(1);
  private static final long RUN_ID = 7;

  private final UnconfirmedUploads ledger = new UnconfirmedUploads("node-1", RUN_ID, null);
  private long nextSequence;

  @Test
  void listsASegmentUntilItsOffsetsAreRecorded() {
    assertThat(storeSegment(/* isDelta= */ false)).containsExactly(0L);
    assertThat(storeSegment(/* isDelta= */ false)).containsExactly(0L, 1L);

    assertThat(ledger.applyFeedback(createFeedback(1).build())).isFalse();

    assertThat(storeSegment(/* isDelta= */ false)).containsExactly(1L, 2L);
  }

  @Test
  void listsTheRecordedParentsOfADeltaReport() {
    assertThat(storeSegment(/* isDelta= */ false)).containsExactly(0L);
    assertThat(ledger.applyFeedback(createFeedback(2).build())).isFalse();

    assertThat(storeSegment(/* isDelta= */ true)).containsExactly(0L, 1L);
    assertThat(storeSegment(/* isDelta= */ false)).containsExactly(2L);
  }

  @Test
  void successorOfARejectedRunResumesOnceAtTheRecordedOffset() {
    assertThat(ledger.applyFeedback(createFeedback(1).setRejectedRunId(RUN_ID + 1).build()))
        .isFalse();
    assertThat(ledger.applyFeedback(createFeedback(3).setRejectedRunId(RUN_ID).build())).isTrue();

    var successor = new UnconfirmedUploads("node-1", RUN_ID + 1, ledger);

    var committed = new OffsetRange(0, 9);
    assertThat(successor.limitStoredOffsets(GROUP, committed)).isEqualTo(new OffsetRange(0, 3));
    assertThat(successor.limitStoredOffsets(GROUP, committed)).isEqualTo(committed);
  }

  @Test
  void endsTheRunIfNoOwnerRecordsItsSegments() {
    while (ledger.acceptsFlush()) {
      assertThat(storeSegment(/* isDelta= */ false).size()).isLessThanOrEqualTo(4096);
    }
  }

  /** Stores a segment with one record, and returns the sequences that the ledger lists. */
  private List<Long> storeSegment(boolean isDelta) {
    long sequence = nextSequence++;
    var footer = SegmentFooter.newBuilder();
    footer
        .addIntervalsBuilder()
        .setGroup(GROUP.value())
        .setFirstOffset(sequence)
        .setLastOffset(sequence + 1);
    var report = FlushReportMessage.newBuilder().setSequence(sequence);
    footer.setReport(isDelta ? report.setParentSequence(sequence - 1) : report);
    ledger.addSegment(
        new Segment(
            "node-1",
            RUN_ID,
            sequence,
            /* closedTs= */ 1,
            List.of(),
            List.of(),
            List.of(),
            footer.build()),
        "log/" + sequence);
    return Lists.transform(
        ledger.recordUpload(new FlushRun.Progress(Optional.empty())).segments(),
        SegmentReference::getSequence);
  }

  private static UploadFeedback.Builder createFeedback(long recordedOffset) {
    return UploadFeedback.newBuilder().putRecordedOffsets(GROUP.value(), recordedOffset);
  }
}

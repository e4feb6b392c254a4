package io.tidemark.restore.proof;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.RegionSet;
import io.tidemark.api.feed.FlushReport;
import io.tidemark.api.feed.Lineage;
import io.tidemark.api.feed.Lineage.LeaderEpoch;
import io.tidemark.api.feed.StreamFlush;
import io.tidemark.api.feed.Watermark;
import io.tidemark.archive.proto.ReplayState;
import io.tidemark.archive.proto.SegmentFooter;
import io.tidemark.coverage.ReportCodec;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A group loses its entries from 15 on, and the owner publishes a time after that loss. */
class LateSegmentTest {
  private static final IncarnationId INCARNATION = new IncarnationId("first");
  private static final LeaderEpoch OLD_EPOCH = new LeaderEpoch(1, 1);
  private static final long PUBLISHED_TS = 300;
  private static final Lineage BEFORE_LOSS = new Lineage(10, 100, List.of(OLD_EPOCH));
  private static final Lineage LOST = new Lineage(20, 200, List.of(OLD_EPOCH));
  private static final Lineage AFTER_LOSS =
      new Lineage(30, PUBLISHED_TS, List.of(OLD_EPOCH, new LeaderEpoch(2, 15)));

  /** Expected to fail: no reader skips a segment of the lost entries that lands after a publish. */
  @Test
  void knownIssueLateSegmentMakesAPublishedTimeUnprovable() {
    assertThat(proveSegments(BEFORE_LOSS, AFTER_LOSS)).isEqualTo(PUBLISHED_TS);

    assertThatThrownBy(
            () -> assertThat(proveSegments(BEFORE_LOSS, LOST, AFTER_LOSS)).isEqualTo(PUBLISHED_TS))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("but was: 200L");
  }

  private static long proveSegments(Lineage... lineages) {
    var proof =
        new LogProof(INCARNATION, KeyRanges.ALL, 0, Map.of(), ReplayState.getDefaultInstance());
    for (Lineage lineage : lineages) {
      var watermark =
          new Watermark(
              new GroupId(1),
              /* offset= */ 0,
              lineage.closedTs(),
              /* retentionTs= */ 0,
              RegionSet.of(KeyRange.ALL),
              List.of(),
              List.of(),
              List.of(),
              lineage);
      var report =
          new FlushReport(
              INCARNATION, "node-1", lineage.index(), 0, List.of(new StreamFlush(0, watermark)));
      proof.addSegment(
          "segment-" + lineage.index(),
          SegmentFooter.newBuilder().setReport(ReportCodec.encodeReport(report, null)).build());
    }
    return proof.getProvenTs();
  }
}

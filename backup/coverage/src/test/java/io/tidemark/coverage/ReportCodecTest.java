package io.tidemark.coverage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.GroupId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.KeyRange;
import io.tidemark.api.RegionSet;
import io.tidemark.api.feed.FlushReport;
import io.tidemark.api.feed.StreamFlush;
import io.tidemark.api.feed.Watermark;
import io.tidemark.api.proto.FlushReportMessage;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReportCodecTest {
  private final RegionSet regions =
      RegionSet.copyOf(
          IntStream.range(1000, 3000)
              .mapToObj(index -> KeyRange.ofUtf8(index + "a", index + "b"))
              .toList());

  @Test
  void roundTripsWholeReports() {
    var random = new Random(1);
    var generator = new ReportGenerator(random, KeySpace.generate(random, 40));
    for (int index = 0; index < 500; index++) {
      FlushReport report = generator.generateReport();
      assertThat(ReportCodec.decodeReport(ReportCodec.encodeReport(report, null), null))
          .isEqualTo(report);
    }
  }

  @Test
  void encodesOnlyChangedRegionsInDelta() {
    FlushReport parent = createReport(1, 1, regions);
    FlushReport report = createReport(1, 2, regions.without(KeyRange.ofUtf8("2000a", "2000b")));
    FlushReportMessage delta = ReportCodec.encodeReport(report, parent);

    assertThat(delta.getSerializedSize()).isLessThan(80);
    assertThat(ReportCodec.decodeReport(delta, parent)).isEqualTo(report);
  }

  @Test
  void rejectsDeltaFromAnotherParent() {
    FlushReportMessage delta =
        ReportCodec.encodeReport(createReport(1, 3, regions), createReport(1, 2, regions));
    for (FlushReport parent :
        new FlushReport[] {null, createReport(1, 1, regions), createReport(9, 2, regions)}) {
      assertThatThrownBy(() -> ReportCodec.decodeReport(delta, parent))
          .isInstanceOf(InvalidInputException.class)
          .hasMessage("cannot decode report 3 of node 'node': parent 2 is missing");
    }
  }

  private static FlushReport createReport(long runId, long sequence, RegionSet regions) {
    var watermark = new Watermark(new GroupId(1), 0, sequence, 0, regions);
    return new FlushReport(
        ReportGenerator.INCARNATION,
        "node",
        runId,
        sequence,
        List.of(new StreamFlush(0, watermark)));
  }
}

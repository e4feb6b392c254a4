package io.tidemark.restore.proof;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.code_intelligence.jazzer.mutation.annotation.NotNull;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.RegionSet;
import io.tidemark.api.feed.FinalWatermark;
import io.tidemark.api.feed.FlushReport;
import io.tidemark.api.feed.Predecessor;
import io.tidemark.api.feed.RegionWatermark;
import io.tidemark.api.feed.StreamFlush;
import io.tidemark.api.feed.Watermark;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.proto.ReplayState;
import io.tidemark.archive.proto.SegmentFooter;
import io.tidemark.archive.proto.StreamInterval;
import io.tidemark.coverage.ReportCodec;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A normal run replays the seed; with {@code JAZZER_FUZZ=1}, Jazzer mutates it. */
class LogProofFuzzTest {
  private static final IncarnationId INCARNATION = new IncarnationId("first");

  static Stream<Arguments> listSeeds() {
    KeyRange low = KeyRange.ofUtf8("", "m");
    KeyRange high = KeyRange.ofUtf8("m", "");
    List<Predecessor> predecessors = List.of(new Predecessor(low, new GroupId(2), 3, 4));
    FlushReport first =
        createReport(
            0,
            new Watermark(
                new GroupId(1),
                5,
                10,
                0,
                RegionSet.of(low, high),
                List.of(new RegionWatermark(high, 8)),
                predecessors,
                List.of()));
    FlushReport second =
        createReport(
            1,
            new Watermark(
                new GroupId(1),
                5,
                20,
                0,
                RegionSet.of(high),
                List.of(),
                List.of(),
                List.of(new FinalWatermark(low, 15, predecessors))));
    return Stream.of(Arguments.of(encodeFooter(first, null), encodeFooter(second, first)));
  }

  @MethodSource("listSeeds")
  @FuzzTest(maxDuration = "1m")
  void replaysFootersOrReportsDamage(byte @NotNull [] first, byte @NotNull [] second) {
    var proof =
        new LogProof(INCARNATION, KeyRanges.ALL, 1, Map.of(), ReplayState.getDefaultInstance());
    try {
      proof.addSegment("first", SegmentFooter.parseFrom(first));
      proof.addSegment("second", SegmentFooter.parseFrom(second));
    } catch (DamagedObjectException | InvalidProtocolBufferException e) {
      return;
    }

    assertThat(proof.getProvenTs()).isPositive();
    assertThat(proof.describeMissingSegment()).isNotEmpty();
    assertThat(proof.findLimitingRange(LogProof.Scope.RANGES)).isPresent();
  }

  private static FlushReport createReport(long sequence, Watermark watermark) {
    return new FlushReport(
        INCARNATION, "node", 1, sequence, List.of(new StreamFlush(0, watermark)));
  }

  private static byte[] encodeFooter(FlushReport report, FlushReport parent) {
    return SegmentFooter.newBuilder()
        .setReport(ReportCodec.encodeReport(report, parent))
        .addIntervals(StreamInterval.newBuilder().setGroup(1).setLastOffset(5))
        .build()
        .toByteArray();
  }
}

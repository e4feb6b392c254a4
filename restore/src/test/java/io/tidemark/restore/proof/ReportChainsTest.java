package io.tidemark.restore.proof;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Collections2;
import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.RegionSet;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.FlushReport;
import io.tidemark.api.feed.StreamFlush;
import io.tidemark.api.feed.Watermark;
import io.tidemark.api.proto.FlushReportMessage;
import io.tidemark.archive.proto.ReplayState;
import io.tidemark.coverage.ReportCodec;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReportChainsTest {
  private static final IncarnationId INCARNATION = new IncarnationId("incarnation-1");

  private final ReportChains chains = new ReportChains(ReplayState.getDefaultInstance());

  @Test
  void decodesLiveRunWhoseFirstSegmentPrecedesThoseOfManyEndedRuns() {
    addRuns(1000);

    var delta = ReportCodec.encodeReport(createReport(0, 1, 5), createReport(0, 0, 1));

    assertThat(chains.decodeReports(delta)).map(FlushReport::sequence).containsExactly(1L);
  }

  @Test
  void decodesEveryReportOfARunInAnyOrderAndWithDuplicates() {
    List<FlushReportMessage> messages =
        IntStream.range(0, 6)
            .mapToObj(
                sequence ->
                    ReportCodec.encodeReport(
                        createReport(7, sequence, sequence + 1),
                        sequence % 3 == 0 ? null : createReport(7, sequence - 1, sequence)))
            .toList();
    for (List<FlushReportMessage> order : Collections2.permutations(messages)) {
      var fresh = new ReportChains(ReplayState.getDefaultInstance());
      assertThat(
              order.stream()
                  .flatMap(message -> Stream.of(message, order.getFirst()))
                  .flatMap(message -> fresh.decodeReports(message).stream())
                  .map(FlushReport::sequence))
          .containsOnly(0L, 1L, 2L, 3L, 4L, 5L);
    }
  }

  @Test
  void expiresTheRunsOfANodeByAge() {
    addRuns(100);
    assertThat(chains.listParents()).hasSize(100);

    chains.decodeReports(ReportCodec.encodeReport(createReport(100, 0, 3600), null));

    assertThat(chains.listParents())
        .map(parent -> parent.report().runId())
        .containsExactly(98L, 99L, 100L);
  }

  @Test
  void keepsRunWhoseLastReportIsMuchOlderThanItsSealTime() {
    FlushReport stale = createReport(0, 1, 1);
    var resumed =
        new ReportChains(
            ReplayState.newBuilder()
                .addParentReports(ReportCodec.encodeReport(stale, null))
                .putSealTsByRun(0, Timestamps.fromInstant(Instant.ofEpochSecond(3600)))
                .build());
    for (int runId = 1; runId <= 10; runId++) {
      resumed.decodeReports(ReportCodec.encodeReport(createReport(runId, 0, 3601), null));
    }

    assertThat(resumed.decodeReports(ReportCodec.encodeReport(createReport(0, 2, 3602), stale)))
        .hasSize(1);
  }

  private void addRuns(int runCount) {
    for (int runId = 0; runId < runCount; runId++) {
      chains.decodeReports(ReportCodec.encodeReport(createReport(runId, 0, 1), null));
    }
  }

  private static FlushReport createReport(long runId, long sequence, long closedSecond) {
    long closedTs = Timestamps.fromInstant(Instant.ofEpochSecond(closedSecond));
    var watermark =
        new Watermark(
            new GroupId(1), 0, closedTs, 0, RegionSet.EMPTY, List.of(), List.of(), List.of());
    return new FlushReport(
        INCARNATION, "node-1", runId, sequence, List.of(new StreamFlush(0, watermark)));
  }
}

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
import java.util.ArrayList;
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

  /** A message that the state has not decoded is not deleted, so a later scan reads it again. */
  @Test
  void decodesEveryReportInAnyOrderAcrossAReplayState() {
    List<Long> sequences = List.of(0L, 1L, 3L, 4L, 5L, 8L);
    List<FlushReportMessage> messages =
        IntStream.range(0, sequences.size())
            .mapToObj(
                index ->
                    ReportCodec.encodeReport(
                        createReport(7, sequences.get(index), 1),
                        index == 0 || index == 3 || index == 4
                            ? null
                            : createReport(7, sequences.get(index - 1), 1)))
            .toList();
    for (List<FlushReportMessage> order : Collections2.permutations(messages)) {
      for (int prefixLength = 0; prefixLength <= order.size(); prefixLength++) {
        var before = new ReportChains(ReplayState.getDefaultInstance());
        List<FlushReport> reports = new ArrayList<>();
        order.subList(0, prefixLength).forEach(next -> reports.addAll(before.decodeReports(next)));
        var state = ReplayState.newBuilder();
        before.listRuns().forEach(run -> run.encodeRun(state));
        var after = new ReportChains(state.build());
        order.stream()
            .filter(message -> !after.hasDecoded(message))
            .toList()
            .forEach(next -> reports.addAll(after.decodeReports(next)));

        assertThat(reports)
            .map(FlushReport::sequence)
            .containsExactlyInAnyOrderElementsOf(sequences);
      }
    }
  }

  @Test
  void expiresTheRunsOfANodeByAge() {
    addRuns(100);
    assertThat(chains.listRuns()).hasSize(100);

    chains.decodeReports(ReportCodec.encodeReport(createReport(100, 0, 3600), null));

    assertThat(chains.listRuns())
        .map(run -> run.getNewestReport().runId())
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
    var watermark = new Watermark(new GroupId(1), 0, closedTs, 0, RegionSet.EMPTY);
    return new FlushReport(
        INCARNATION, "node-1", runId, sequence, List.of(new StreamFlush(0, watermark)));
  }
}

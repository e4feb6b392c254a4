package io.tidemark.coverage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Collections2;
import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.RegionSet;
import io.tidemark.api.feed.Dependency;
import io.tidemark.api.feed.FlushReport;
import io.tidemark.api.feed.Lineage;
import io.tidemark.api.feed.Lineage.LeaderEpoch;
import io.tidemark.api.feed.StreamFlush;
import io.tidemark.api.feed.Watermark;
import io.tidemark.api.proto.FlushReportMessage;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Group 2 reports dependencies on entries of group 1. */
class DependencyReportTest {
  private static final IncarnationId INCARNATION = new IncarnationId("first");
  private static final LeaderEpoch OLD_EPOCH = new LeaderEpoch(1, 1);

  /** The dependency is on entry 15 of the old epoch. */
  @ParameterizedTest
  @CsvSource({"16, 30, false", "15, 30, true", "12, 14, true"})
  void lostEntryIsAForkInAnyOrder(long newEpochIndex, long lastIndex, boolean isLost) {
    var lineage =
        new Lineage(lastIndex, 300, List.of(OLD_EPOCH, new LeaderEpoch(2, newEpochIndex)));
    List<FlushReport> reports =
        List.of(
            createReport(1, new Lineage(10, 100, List.of(OLD_EPOCH)), List.of()),
            createReport(1, lineage, List.of()),
            createReport(2, Lineage.UNTRACKED, List.of(createDependency(1, 15))));

    for (List<FlushReport> order : Collections2.permutations(reports)) {
      var advancer = new Advancer(INCARNATION, KeyRanges.ALL, 0);
      advancer.mergeReports(order);
      assertThat(advancer.getForkDetector().findFork().isPresent()).isEqualTo(isLost);
    }
  }

  @Test
  void heapSizeIncludesTheDependencies() {
    var plain = new Advancer(INCARNATION, KeyRanges.ALL, 0);
    var dependent = new Advancer(INCARNATION, KeyRanges.ALL, 0);

    plain.mergeReport(createReport(2, Lineage.UNTRACKED, List.of()));
    dependent.mergeReport(createReport(2, Lineage.UNTRACKED, List.of(createDependency(1, 5))));

    assertThat(dependent.countHeapBytes()).isGreaterThan(plain.countHeapBytes());
  }

  @Test
  void deltaHoldsOnlyTheChangedDependencies() {
    FlushReport parent =
        createReport(
            2,
            Lineage.UNTRACKED,
            List.of(createDependency(1, 5), createDependency(2, 15), createDependency(3, 25)));
    FlushReport report =
        createReport(
            2, Lineage.UNTRACKED, List.of(createDependency(2, 15), createDependency(3, 26)));

    FlushReportMessage delta = ReportCodec.encodeReport(report, parent);

    assertThat(delta.getStreams(0).getAddedDependenciesCount()).isOne();
    assertThat(delta.getStreams(0).getRemovedDependenciesCount()).isOne();
    assertThat(
            ReportCodec.decodeReport(delta, parent).streams().getFirst().watermark().dependencies())
        .isEqualTo(report.streams().getFirst().watermark().dependencies());
  }

  @Test
  void healthyReportHasTheSameSizeForAnyNumberOfDependencies() {
    List<Integer> sizes =
        IntStream.of(1, 3000)
            .mapToObj(
                count ->
                    LongStream.range(0, count).mapToObj(id -> createDependency(id, 5)).toList())
            .map(dependencies -> createReport(2, Lineage.UNTRACKED, dependencies))
            .map(report -> report.streams().getFirst().watermark().omitDependenciesAfter(99))
            .map(
                watermark ->
                    new FlushReport(INCARNATION, "n", 1, 0, List.of(new StreamFlush(0, watermark))))
            .map(report -> ReportCodec.encodeReport(report, null).getSerializedSize())
            .toList();

    assertThat(sizes.getLast()).isEqualTo(sizes.getFirst());
  }

  private static Dependency createDependency(long epochId, long index) {
    return new Dependency(
        new Dependency.GroupEpoch(new GroupId(1), epochId),
        index,
        /* closedTs= */ 100,
        /* lastTs= */ 150);
  }

  private static FlushReport createReport(
      int group, Lineage lineage, List<Dependency> dependencies) {
    var watermark =
        new Watermark(
            new GroupId(group),
            /* offset= */ 0,
            lineage.closedTs(),
            /* retentionTs= */ 0,
            RegionSet.of(KeyRange.ALL),
            List.of(),
            List.of(),
            List.of(),
            lineage,
            dependencies);
    return new FlushReport(
        INCARNATION, "node-" + group, 1, 0, List.of(new StreamFlush(0, watermark)));
  }
}

package io.tidemark.coverage;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.feed.FinalWatermark;
import io.tidemark.api.feed.FlushReport;
import io.tidemark.api.feed.Predecessor;
import io.tidemark.api.feed.RegionWatermark;
import io.tidemark.api.feed.Watermark;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the incremental advancer with an evaluation of every delivered report, key by key. */
class AdvancerModelTest {
  private final List<Watermark> delivered = new ArrayList<>();
  private final Map<GroupId, Long> flushedOffsets = new HashMap<>();
  private long baselineTs = 50;

  static IntStream listSeeds() {
    return IntStream.range(0, 40);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void agreesWithNaiveModelUnderLossDuplicationAndReordering(int seed) {
    var random = new Random(seed);
    KeySpace keySpace = KeySpace.generate(random, 24);
    KeyRanges ranges =
        seed % 2 == 0
            ? KeyRanges.ALL
            : KeyRanges.of(keySpace.generateRange(random, 9), keySpace.generateRange(random, 9));
    var generator = new ReportGenerator(random, keySpace);
    var advancer = new Advancer(ReportGenerator.INCARNATION, ranges, baselineTs);
    var model = new NaiveCoverage(keySpace, ranges);
    List<FlushReport> sent = new ArrayList<>();
    List<FlushReport> batch = new ArrayList<>();
    FlushReport sentParent = null;
    FlushReport decodedParent = null;
    for (int step = 0; step < 250; step++) {
      sent.add(generator.generateReport());
      FlushReport report = sent.get(Math.max(0, step - random.nextInt(8)));
      decodedParent =
          ReportCodec.decodeReport(ReportCodec.encodeReport(report, sentParent), decodedParent);
      sentParent = report;
      batch.add(decodedParent);
      delivered.add(report.streams().getFirst().watermark());
      if (seed >= 20 && random.nextInt(4) > 0) {
        continue;
      }
      advancer.mergeReports(batch);
      batch.clear();
      baselineTs += random.nextInt(3);
      advancer.raiseBaseline(baselineTs);

      evaluateReports(keySpace, model);
      model.assertSpansMatch(advancer.streamSpans(KeyRange.ALL));
      assertThat(advancer.findMinimumTs()).isEqualTo(model.findMinimumTs());
    }
  }

  private void evaluateReports(KeySpace keySpace, NaiveCoverage model) {
    List<Watermark> usable =
        delivered.stream().filter(watermark -> watermark.retentionTs() <= baselineTs).toList();
    usable.forEach(
        watermark -> flushedOffsets.merge(watermark.group(), watermark.offset(), Math::max));
    for (Watermark watermark : usable) {
      for (int cell : watermark.regions().stream().flatMapToInt(keySpace::streamCells).toArray()) {
        Key key = keySpace.bounds().get(cell);
        long timestamp = watermark.closedTs();
        for (RegionWatermark locked : watermark.lockedRegions()) {
          if (locked.range().contains(key)) {
            timestamp = Math.min(timestamp, locked.resolvedTs());
          }
        }
        if (!isGated(key, watermark.predecessors())) {
          model.mergeCell(cell, timestamp);
        }
      }
      for (FinalWatermark released : watermark.releasedRegions()) {
        keySpace
            .streamCells(released.range())
            .filter(cell -> !isGated(keySpace.bounds().get(cell), released.predecessors()))
            .forEach(cell -> model.mergeCell(cell, released.resolvedTs()));
      }
    }
  }

  private boolean isGated(Key key, List<Predecessor> predecessors) {
    return predecessors.stream()
        .anyMatch(
            predecessor ->
                predecessor.handoffTs() > baselineTs
                    && flushedOffsets.getOrDefault(predecessor.group(), 0L) < predecessor.offset()
                    && predecessor.range().contains(key));
  }
}

package io.tidemark.coverage;

import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.RegionSet;
import io.tidemark.api.feed.FinalWatermark;
import io.tidemark.api.feed.FlushReport;
import io.tidemark.api.feed.Predecessor;
import io.tidemark.api.feed.RegionWatermark;
import io.tidemark.api.feed.StreamFlush;
import io.tidemark.api.feed.Watermark;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Generates reports in which groups claim overlapping regions, with arbitrary exceptions. */
final class ReportGenerator {
  static final IncarnationId INCARNATION = new IncarnationId("first");
  private static final int GROUP_COUNT = 4;

  private final Random random;
  private final KeySpace keySpace;
  private final Map<GroupId, RegionSet> regionsByGroup = new HashMap<>();
  private long clock = 100;

  ReportGenerator(Random random, KeySpace keySpace) {
    this.random = random;
    this.keySpace = keySpace;
  }

  FlushReport generateReport() {
    clock++;
    var group = new GroupId(random.nextInt(GROUP_COUNT));
    RegionSet regions = regionsByGroup.getOrDefault(group, RegionSet.EMPTY);
    for (KeyRange range : generateList(this::generateRange)) {
      List<KeyRange> added = random.nextInt(5) == 0 ? List.of() : List.of(range);
      regions = regions.apply(new RegionSet.Difference(regions.findOverlapping(range), added));
    }
    regionsByGroup.put(group, regions);
    var watermark =
        new Watermark(
            group,
            clock,
            clock,
            clock - random.nextInt(40, 100),
            regions,
            generateList(() -> new RegionWatermark(generateRange(), clock - random.nextInt(20))),
            generateList(this::generatePredecessor),
            generateList(
                () ->
                    new FinalWatermark(
                        generateRange(),
                        clock - random.nextInt(20),
                        generateList(this::generatePredecessor))));
    return new FlushReport(INCARNATION, "node", 1, clock, List.of(new StreamFlush(0, watermark)));
  }

  private Predecessor generatePredecessor() {
    return new Predecessor(
        generateRange(),
        new GroupId(random.nextInt(GROUP_COUNT + 1)),
        clock + random.nextInt(-9, 9),
        clock - random.nextInt(60));
  }

  private KeyRange generateRange() {
    return keySpace.generateRange(random, 6);
  }

  private <T> List<T> generateList(Supplier<T> generator) {
    return Stream.generate(generator).limit(random.nextInt(4)).distinct().toList();
  }
}

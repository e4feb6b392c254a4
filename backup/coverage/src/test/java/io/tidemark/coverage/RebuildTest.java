package io.tidemark.coverage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import io.tidemark.api.GroupId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.RegionSet;
import io.tidemark.api.feed.FlushReport;
import io.tidemark.api.feed.StreamFlush;
import io.tidemark.api.feed.Watermark;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A new owner's first reports, from more groups than one pass over the map attaches. */
class RebuildTest {
  private static final int GROUP_COUNT = 700;
  private static final int REGION_COUNT = 50_000;

  @ParameterizedTest
  @CsvSource({"'', 700", "'', 30", "a prefix longer than the inline sort key, 400"})
  void givesEachRegionTheTimestampOfItsGroup(String keyPrefix, int batchSize) {
    var random = new Random(batchSize);
    ListMultimap<Integer, KeyRange> regionsByGroup = ArrayListMultimap.create();
    long[] expectedTimestamps = new long[REGION_COUNT];
    for (int index = 0; index < REGION_COUNT; index++) {
      int group = 1 + random.nextInt(GROUP_COUNT);
      regionsByGroup.put(group, createRegion(keyPrefix, index));
      expectedTimestamps[index] = group;
    }
    List<FlushReport> reports = new ArrayList<>();
    regionsByGroup.asMap().forEach((group, regions) -> reports.add(createReport(group, regions)));
    Collections.shuffle(reports, random);
    FlushReport lastReport = reports.removeLast();
    var advancer =
        new Advancer(
            ReportGenerator.INCARNATION,
            KeyRanges.ALL,
            /* baselineTs= */ 0,
            (first, second) -> Stream.of(first, second).parallel().forEach(Runnable::run));

    Lists.partition(reports, batchSize).forEach(advancer::mergeReports);
    assertThat(advancer.findMinimumTs()).isEmpty();
    advancer.mergeReport(lastReport);

    assertThat(advancer.findMinimumTs()).hasValue(1);
    for (int index = 0; index < REGION_COUNT; index++) {
      assertThat(advancer.streamSpans(createRegion(keyPrefix, index)).map(Span::timestamp))
          .containsOnly(OptionalLong.of(expectedTimestamps[index]));
    }
  }

  private static KeyRange createRegion(String keyPrefix, int index) {
    return KeyRange.ofUtf8(formatBound(keyPrefix, index), formatBound(keyPrefix, index + 1));
  }

  private static String formatBound(String keyPrefix, int index) {
    return index % REGION_COUNT == 0 ? "" : "%s%05d".formatted(keyPrefix, index);
  }

  /** Returns a report whose closed timestamp is the number of its group. */
  private static FlushReport createReport(int group, Collection<KeyRange> regions) {
    var watermark = new Watermark(new GroupId(group), 0, group, 0, RegionSet.copyOf(regions));
    return new FlushReport(
        ReportGenerator.INCARNATION, "node", 1, 1, List.of(new StreamFlush(0, watermark)));
  }
}

package io.tidemark.coverage;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CoverageMapTest {
  @Test
  void summarizesEachSliceByItsLowestSpan() {
    var map = new CoverageMap(KeyRanges.ALL);
    map.merge(KeyRange.ofUtf8("", "b"), 30);
    map.merge(KeyRange.ofUtf8("b", "c"), 10);
    map.merge(KeyRange.ofUtf8("d", "e"), 20);
    map.merge(KeyRange.ofUtf8("e", ""), 40);

    assertThat(map.summarizeSpans(3))
        .map(Span::toString)
        .containsExactly("..c=10", "c..e=?", "e..=40");
  }

  @Test
  void hasNoMinimumWhileAnyRangeIsUnknown() {
    var map = new CoverageMap(KeyRanges.of(KeyRange.ofUtf8("b", "f"), KeyRange.ofUtf8("m", "")));
    map.merge(KeyRange.ofUtf8("", "p"), 0);
    assertThat(map).hasToString("b..f=0 m..p=0 p..=?");
    assertThat(map.findMinimumTs()).isEmpty();
    assertThat(map.listUnknownRanges()).containsExactly(KeyRange.ofUtf8("p", ""));

    map.merge(KeyRange.ofUtf8("d", ""), 7);
    assertThat(map).hasToString("b..d=0 d..f=7 m..=7");
    assertThat(map.findMinimumTs()).hasValue(0);
  }

  @Test
  void coalescesFragmentsThatOneReportCovers() {
    var map = new CoverageMap(KeyRanges.ALL);
    for (int index = 0; index < 5000; index++) {
      map.merge(KeyRange.ofUtf8("%05d".formatted(index), "%05d".formatted(index + 1)), index % 7);
    }
    map.merge(KeyRange.ALL, 9);
    assertThat(map).hasToString("..=9");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void agreesWithNaiveModel(int seed) {
    var random = new Random(seed);
    KeySpace keySpace = KeySpace.generate(random, 150 * seed);
    KeyRanges ranges =
        seed % 2 == 0
            ? KeyRanges.ALL
            : new KeyRanges(
                Stream.generate(() -> keySpace.generateRange(random, 50)).limit(6).toList());
    var map = new CoverageMap(ranges);
    var model = new NaiveCoverage(keySpace, ranges);
    for (int step = 0; step < 100_000; step++) {
      KeyRange range = keySpace.generateRange(random, random.nextInt(500) == 0 ? 600 : 3);
      long timestamp = step + random.nextLong(2000);
      map.merge(range, timestamp);
      keySpace.streamCells(range).forEach(cell -> model.mergeCell(cell, timestamp));
      assertThat(map.findMinimumTs()).as("step %d", step).isEqualTo(model.findMinimumTs());
      if (step % 100 == 0) {
        model.assertSpansMatch(map.streamSpans(KeyRange.ALL));
      }
    }
    assertThat(map.findMinimumTs()).isPresent();
  }
}

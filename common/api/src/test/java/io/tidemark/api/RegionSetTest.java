package io.tidemark.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class RegionSetTest {
  @Test
  void agreesWithSortedSet() {
    var random = new Random(1);
    var expected = new TreeSet<KeyRange>();
    var expectedParent = new TreeSet<KeyRange>();
    RegionSet actual = RegionSet.EMPTY;
    RegionSet parent = actual;
    for (int step = 0; step < 20_000; step++) {
      int start = random.nextInt(1000, 3000);
      int width = random.nextInt(1, random.nextInt(200) == 0 ? 900 : 4);
      KeyRange range = KeyRange.ofUtf8(Integer.toString(start), Integer.toString(start + width));
      List<KeyRange> overlapping = expected.stream().filter(range::overlaps).toList();
      assertThat(actual.findOverlapping(range)).isEqualTo(overlapping);
      assertThat(actual.containsKey(range.startKey()))
          .isEqualTo(overlapping.stream().anyMatch(region -> region.contains(range.startKey())));

      actual = actual.apply(new RegionSet.Difference(overlapping, List.of(range)));
      overlapping.forEach(expected::remove);
      expected.add(range);
      assertThat(actual.size()).isEqualTo(expected.size());
      if (random.nextInt(10) == 0) {
        assertThat(actual.stream().toList()).isEqualTo(List.copyOf(expected));
        assertThat(actual.diffFrom(parent))
            .isEqualTo(
                new RegionSet.Difference(
                    List.copyOf(Sets.difference(expectedParent, expected)),
                    List.copyOf(Sets.difference(expected, expectedParent))));
        parent = actual;
        expectedParent = new TreeSet<>(expected);
      }
    }
  }

  @Test
  void containsKeysOfUnboundedRegions() {
    RegionSet regions = RegionSet.of(KeyRange.ALL);

    assertThat(regions.containsKey(Key.MINIMUM)).isTrue();
    assertThat(regions.containsKey(Key.ofUtf8("z"))).isTrue();
    assertThat(regions.containsKey(Key.MAXIMUM)).isFalse();
  }

  @Test
  void subtractsKeysAndKeepsRegionBoundaries() {
    RegionSet regions =
        RegionSet.of(KeyRange.ofUtf8("", "f"), KeyRange.ofUtf8("f", "k"), KeyRange.ofUtf8("m", ""));

    assertThat(
            regions.subtract(
                KeyRanges.of(
                    KeyRange.ofUtf8("b", "c"),
                    KeyRange.ofUtf8("d", "e"),
                    KeyRange.ofUtf8("j", "p"))))
        .hasToString("[..b, c..d, e..f, f..j, p..]");
    assertThat(regions.subtract(KeyRanges.ALL)).isEmpty();
  }

  @Test
  void rejectsOverlapAndUnknownRegion() {
    RegionSet regions = RegionSet.of(KeyRange.ofUtf8("c", "f"));
    assertThatThrownBy(() -> regions.with(KeyRange.ofUtf8("a", "d")))
        .hasMessage("regions a..d and c..f overlap");
    assertThatThrownBy(() -> regions.without(KeyRange.ofUtf8("c", "d")))
        .hasMessage("region c..d is not in the set");
  }
}

package io.tidemark.placement.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.tidemark.api.KeyRange;
import io.tidemark.api.RegionSet;
import io.tidemark.api.proto.RegionSample;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RegionSamplerTest {
  @Test
  void returnsEveryRegionOfASmallCluster() {
    RegionSample sample =
        RegionSampler.sampleRegions(
            List.of(createRegions("a", 400), createRegions("b", 600)), new Random(1));

    assertThat(sample.getRegionsCount()).isEqualTo(1000);
    assertThat(sample.getWeight()).isEqualTo(1);
  }

  @Test
  void estimatesTheRegionCountOfARange() {
    RegionSample sample =
        RegionSampler.sampleRegions(
            List.of(createRegions("a", 30_000), createRegions("b", 70_000)), new Random(1));
    long sampledCount =
        sample.getRegionsList().stream()
            .map(KeyRange::fromMessage)
            .filter(KeyRange.ofUtf8("a", "b")::overlaps)
            .count();

    assertThat(sample.getRegionsCount()).isBetween(900, 1100);
    assertThat(sample.getWeight() * (double) sampledCount).isCloseTo(30_000, withinPercentage(15));
  }

  private static RegionSet createRegions(String prefix, int count) {
    return RegionSet.copyOf(
        IntStream.range(100_000, 100_000 + count)
            .mapToObj(index -> KeyRange.ofUtf8(prefix + index, prefix + (index + 1)))
            .toList());
  }
}

package io.tidemark.placement.routing;

import com.google.common.collect.Iterables;
import io.tidemark.api.KeyRange;
import io.tidemark.api.RegionSet;
import io.tidemark.api.proto.RegionSample;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Draws samples from which a caller estimates the number and key size of the regions in any range.
 */
public final class RegionSampler {
  private static final int EXPECTED_SAMPLE_SIZE = 1000;

  private RegionSampler() {}

  /** Selects each region with the same probability. Takes time linear in their number. */
  public static RegionSample sampleRegions(List<RegionSet> regionSets, RandomGenerator random) {
    long regionCount = regionSets.stream().mapToLong(RegionSet::size).sum();
    var sample = RegionSample.newBuilder();
    for (KeyRange region : Iterables.concat(regionSets)) {
      if (random.nextLong(regionCount) < EXPECTED_SAMPLE_SIZE) {
        sample.addRegions(region.toMessage());
      }
    }
    return sample.setWeight((double) regionCount / Math.max(1, sample.getRegionsCount())).build();
  }
}

package io.tidemark.restore.sort;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.tidemark.api.Key;
import java.util.List;
import org.junit.jupiter.api.Test;

class SampleSetTest {
  @Test
  void keysInOrderGiveSamplesOfAboutEqualSize() {
    int addedCount = 2_000_000;
    var samples = new SampleSet();
    for (int index = 0; index < addedCount; index++) {
      samples.addSample(new KeySample(Key.wrap(Ints.toByteArray(index)), 1));
    }

    List<KeySample> kept = samples.listSamples();
    assertThat(kept.size()).isLessThan(4 * KeyDistribution.MAX_SAMPLE_COUNT);
    assertThat(KeySample.sumBytes(kept)).isEqualTo(addedCount);
    assertThat(kept.stream().mapToLong(KeySample::sizeBytes).max().orElseThrow())
        .isLessThanOrEqualTo(addedCount / KeyDistribution.MAX_SAMPLE_COUNT);
  }
}

package io.tidemark.restore.sort;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Collects any number of samples in bounded heap, by merging neighbors. Not thread-safe. */
public final class SampleSet {
  private static final int MAX_SIZE = 4 * KeyDistribution.MAX_SAMPLE_COUNT;

  private List<KeySample> samples = new ArrayList<>();

  public void addSample(KeySample sample) {
    samples.add(sample);
    if (samples.size() == MAX_SIZE) {
      samples.sort(Comparator.comparing(KeySample::key));
      samples = new ArrayList<>(KeySample.reduceSamples(samples, MAX_SIZE / 2 + 1));
    }
  }

  public List<KeySample> listSamples() {
    return samples;
  }
}

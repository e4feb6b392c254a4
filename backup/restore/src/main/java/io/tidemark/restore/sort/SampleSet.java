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
      mergeSmallSamples();
    }
  }

  /**
   * Leaves about half of the samples or fewer. Merging by count would double the oldest ones each
   * time, and they are neighbors if the keys arrive in order.
   */
  private void mergeSmallSamples() {
    samples.sort(Comparator.comparing(KeySample::key));
    long maxBytes = Math.ceilDiv(KeySample.sumBytes(samples), MAX_SIZE / 4);
    List<KeySample> merged = new ArrayList<>();
    for (KeySample sample : samples) {
      if (!merged.isEmpty() && merged.getLast().sizeBytes() + sample.sizeBytes() <= maxBytes) {
        KeySample last = merged.removeLast();
        merged.add(new KeySample(last.key(), last.sizeBytes() + sample.sizeBytes()));
      } else {
        merged.add(sample);
      }
    }
    samples = merged;
  }

  public List<KeySample> listSamples() {
    return samples;
  }
}

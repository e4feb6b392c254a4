package io.tidemark.runtime;

import io.prometheus.metrics.core.metrics.Histogram;

/** Creates histograms with the same buckets, so that the stages of a path can be compared. */
public final class LatencyHistograms {
  private LatencyHistograms() {}

  /** Returns a builder whose buckets double from 1 ms to about 8 s. */
  public static Histogram.Builder createBuilder(String name) {
    return Histogram.builder().name(name).classicOnly().classicExponentialUpperBounds(0.001, 2, 14);
  }
}

package io.tidemark.testkit.bench.lag;

import java.util.List;

/** The distribution of lag over a series of samples. */
public record LagSummary(
    double lagP50Seconds, double lagP99Seconds, double lagMaxSeconds, int sampleCount) {

  public static LagSummary fromSamples(List<LagSample> samples) {
    List<Double> lags = samples.stream().map(LagSample::getLagSeconds).sorted().toList();
    return new LagSummary(
        getPercentile(lags, 50), getPercentile(lags, 99), lags.getLast(), lags.size());
  }

  /** Returns one line of text for a terminal. */
  public String formatSummary() {
    return "Lag: p50 %.2f s, p99 %.2f s, max %.2f s over %d samples"
        .formatted(lagP50Seconds, lagP99Seconds, lagMaxSeconds, sampleCount);
  }

  /** Uses the nearest rank, so that each figure is a lag that was observed. */
  private static double getPercentile(List<Double> sortedValues, int percent) {
    return sortedValues.get(Math.ceilDiv(sortedValues.size() * percent, 100) - 1);
  }
}

package io.tidemark.testkit.workload;

import io.tidemark.api.InvalidInputException;
import io.tidemark.runtime.text.InputChecks;
import java.time.Duration;

/**
 * The offered write rate over time: a linear ramp, then the measured period.
 *
 * @param writesPerSecond the rate at the start of the measured period
 * @param rampUp the time before the measured period, in which cold JVMs compile their hot paths
 * @param duration the length of the measured period
 * @param stepFactor multiplies the rate in the second half of the measured period
 */
public record LoadProfile(
    int writesPerSecond, Duration rampUp, Duration duration, double stepFactor) {
  private static final int MAX_WRITES_PER_SECOND = 10_000_000;
  private static final int MAX_STEP_FACTOR = 10;

  public LoadProfile {
    InputChecks.checkRange("rate in writes per second", writesPerSecond, 1, MAX_WRITES_PER_SECOND);
    InputChecks.checkPositive("duration", duration);
    if (!(stepFactor > 0 && stepFactor <= MAX_STEP_FACTOR)) {
      throw new InvalidInputException(
          "step factor must be above 0 and at most %d: %s".formatted(MAX_STEP_FACTOR, stepFactor));
    }
  }

  public Duration getTotalDuration() {
    return rampUp.plus(duration);
  }

  double getPeakRate() {
    return writesPerSecond * Math.max(1, stepFactor);
  }

  double getRate(long elapsedNanos) {
    long measuredNanos = elapsedNanos - rampUp.toNanos();
    if (measuredNanos < 0) {
      return (double) writesPerSecond * elapsedNanos / rampUp.toNanos();
    }
    return measuredNanos < duration.toNanos() / 2 ? writesPerSecond : writesPerSecond * stepFactor;
  }

  boolean isMeasured(long elapsedNanos) {
    return elapsedNanos >= rampUp.toNanos() && elapsedNanos < getTotalDuration().toNanos();
  }
}

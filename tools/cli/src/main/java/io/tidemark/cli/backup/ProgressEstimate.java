package io.tidemark.cli.backup;

import com.google.common.base.Stopwatch;
import io.tidemark.runtime.text.Durations;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;

/** Prints how much of a long job is done and how long the rest will take, every ten seconds. */
final class ProgressEstimate {
  private static final Duration INTERVAL = Duration.ofSeconds(10);

  private final String verb;
  private final Consumer<String> output;
  private final Stopwatch elapsed = Stopwatch.createStarted();
  private Duration nextReportTime = INTERVAL;

  ProgressEstimate(String verb, Consumer<String> output) {
    this.verb = verb;
    this.output = output;
  }

  void reportFraction(double fraction) {
    reportFraction(() -> fraction);
  }

  /** Calls {@code computeFraction} only when a report is due. */
  synchronized void reportFraction(DoubleSupplier computeFraction) {
    Duration now = elapsed.elapsed();
    if (now.compareTo(nextReportTime) < 0) {
      return;
    }
    double fraction = computeFraction.getAsDouble();
    if (fraction > 0 && fraction < 1) {
      nextReportTime = now.plus(INTERVAL);
      long remainingSeconds =
          (long) Math.ceil((double) now.toSeconds() * (1 - fraction) / fraction);
      output.accept(
          "%s %d%%; about %s remain"
              .formatted(
                  verb,
                  (int) (100 * fraction),
                  Durations.formatDuration(Duration.ofSeconds(remainingSeconds))));
    }
  }
}

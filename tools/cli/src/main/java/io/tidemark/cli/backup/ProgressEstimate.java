package io.tidemark.cli.backup;

import com.google.common.base.Stopwatch;
import io.tidemark.runtime.text.Durations;
import java.time.Duration;
import java.util.function.Consumer;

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

  synchronized void reportFraction(double fraction) {
    Duration now = elapsed.elapsed();
    if (fraction > 0 && fraction < 1 && now.compareTo(nextReportTime) >= 0) {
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

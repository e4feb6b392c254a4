package io.tidemark.metadata.timeline;

import io.tidemark.api.Timestamps;
import io.tidemark.api.store.ClockStep;
import java.time.Duration;
import java.util.List;

/**
 * The irregular readings of a {@link Timeline}'s clock. It has no clock or I/O.
 *
 * @param gaps times without a reading: an outage or a step ahead, which look alike
 * @param backwardSteps times that were closed before the clock reached them for the last time. The
 *     commits of those times have later timestamps.
 */
record ClockHistory(List<ClockStep> gaps, List<ClockStep> backwardSteps) {
  static final ClockHistory EMPTY = new ClockHistory(List.of(), List.of());

  /** A slow source delays timestamps by as much. */
  private static final Duration TOLERANCE = Duration.ofSeconds(3);

  /** Longer than the interval at which a coordinator reads the clock. */
  private static final long EXTENSION_MILLIS = 10_000;

  static boolean isIrregular(long closedTs, long nowTs) {
    return nowTs > Timestamps.plus(closedTs, TOLERANCE)
        || nowTs < Timestamps.minus(closedTs, TOLERANCE);
  }

  /** Adds an irregular reading {@code nowTs}, which was taken after {@code closedTs} was closed. */
  ClockHistory addReading(long closedTs, long nowTs) {
    if (nowTs > closedTs) {
      return new ClockHistory(
          ClockStep.mergeSteps(gaps, List.of(new ClockStep(closedTs, nowTs))), backwardSteps);
    }
    // The clock may be behind only briefly, so the step has just the times that it passes again.
    // Rounding spares most writes, also because each commit raises closedTs by one.
    long closedEndTs = Timestamps.fromMillis(Timestamps.toMillis(closedTs) + 1);
    long roundedMillis = (Timestamps.toMillis(nowTs) / EXTENSION_MILLIS + 2) * EXTENSION_MILLIS;
    var step = new ClockStep(nowTs, Math.min(closedEndTs, Timestamps.fromMillis(roundedMillis)));
    for (ClockStep gap : gaps) {
      if (gap.containsTimestamp(nowTs)) {
        // A return into a gap suggests a step ahead, above all if no other gap has followed.
        long untilTs =
            gap.equals(gaps.getLast()) ? closedEndTs : Math.max(gap.untilTs(), step.untilTs());
        step = new ClockStep(gap.afterTs(), untilTs);
      }
    }
    return new ClockHistory(gaps, ClockStep.mergeSteps(backwardSteps, List.of(step)));
  }
}

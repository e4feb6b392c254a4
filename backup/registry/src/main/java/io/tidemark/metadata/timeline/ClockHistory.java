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
    // A return into a gap shows that it was a step ahead, so all of its times lack commits.
    long afterTs =
        gaps.stream()
            .filter(gap -> gap.containsTimestamp(nowTs))
            .mapToLong(ClockStep::afterTs)
            .findFirst()
            .orElse(nowTs);
    // Each commit raises closedTs by one. Rounding spares a write for each.
    long untilTs = Timestamps.fromMillis(Timestamps.toMillis(closedTs) + 1);
    return new ClockHistory(
        gaps, ClockStep.mergeSteps(backwardSteps, List.of(new ClockStep(afterTs, untilTs))));
  }
}

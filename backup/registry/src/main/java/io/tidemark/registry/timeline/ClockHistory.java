package io.tidemark.registry.timeline;

import io.tidemark.api.Timestamps;
import io.tidemark.api.store.ClockStep;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The irregular readings of a {@link Timeline}'s clock. It has no clock or I/O.
 *
 * @param gaps times without a reading: an outage or a step ahead, which look alike
 * @param backwardSteps times that were closed before the clock reached them for the last time, or
 *     that passed while the clocks disagreed. The commits of those times have later timestamps.
 * @param forwardSteps times that the clock skipped while a process ran, and has not returned from
 * @param pendingTimes the closed times above the last step, while the clock is behind them
 */
record ClockHistory(
    List<ClockStep> gaps,
    List<ClockStep> backwardSteps,
    List<ClockStep> forwardSteps,
    @Nullable ClockStep pendingTimes) {
  static final ClockHistory EMPTY = new ClockHistory(List.of(), List.of(), List.of(), null);

  /** A slow source delays timestamps by as much. */
  static final Duration TOLERANCE = Duration.ofSeconds(3);

  /** Longer than the interval at which a coordinator reads the clock. */
  private static final long EXTENSION_MILLIS = 10_000;

  static boolean isIrregular(long closedTs, long nowTs) {
    return nowTs > Timestamps.plus(closedTs, TOLERANCE)
        || nowTs < Timestamps.minus(closedTs, TOLERANCE);
  }

  /**
   * Adds the pending times that the clock may have passed unobserved, and drops the others. {@link
   * #addReading} finds those again if the clock is still behind.
   *
   * @param elapsed since the reader's previous reading; null if it has none
   */
  ClockHistory passPendingTimes(long nowTs, @Nullable Duration elapsed) {
    if (pendingTimes == null) {
      return this;
    }
    long passedTs = Math.min(nowTs, pendingTimes.untilTs());
    if (elapsed != null && elapsed.compareTo(TOLERANCE) <= 0) {
      // The last step already extends further than the clock can have run.
      passedTs = 0;
    } else if (elapsed != null) {
      passedTs = Math.min(passedTs, Timestamps.plus(pendingTimes.afterTs(), elapsed));
    }
    List<ClockStep> passed =
        passedTs > pendingTimes.afterTs()
            ? List.of(new ClockStep(pendingTimes.afterTs(), passedTs))
            : List.of();
    return new ClockHistory(gaps, ClockStep.mergeSteps(backwardSteps, passed), forwardSteps, null);
  }

  /** Adds the times after {@code closedTs}, in which no commit got a timestamp. */
  ClockHistory addStall(long closedTs, long nowTs) {
    return new ClockHistory(
        gaps,
        ClockStep.mergeSteps(backwardSteps, List.of(new ClockStep(closedTs, nowTs))),
        forwardSteps,
        pendingTimes);
  }

  /**
   * Adds an irregular reading {@code nowTs}, which was taken after {@code closedTs} was closed.
   *
   * @param measuredStep how much further the clock has moved than the reader's monotonic clock
   */
  ClockHistory addReading(long closedTs, long nowTs, Duration measuredStep) {
    if (nowTs > closedTs) {
      long skippedTs = Timestamps.plus(closedTs, measuredStep.abs());
      // A step that is longer than the gap corrects a clock that was behind the closed timestamp.
      boolean isStepAhead =
          measuredStep.compareTo(TOLERANCE) > 0 && skippedTs <= Timestamps.plus(nowTs, TOLERANCE);
      return new ClockHistory(
          ClockStep.mergeSteps(gaps, List.of(new ClockStep(closedTs, nowTs))),
          backwardSteps,
          isStepAhead
              ? ClockStep.mergeSteps(forwardSteps, List.of(new ClockStep(closedTs, skippedTs)))
              : forwardSteps,
          null);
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
    List<ClockStep> steps = new ArrayList<>(List.of(step));
    List<ClockStep> remainingSteps = new ArrayList<>(forwardSteps);
    // A step back by the length of a step ahead shows that the clock has been ahead since then.
    for (ClockStep forwardStep : forwardSteps.reversed()) {
      if (measuredStep.negated().compareTo(TOLERANCE) > 0
          && !isIrregular(
              forwardStep.untilTs(), Timestamps.plus(forwardStep.afterTs(), measuredStep.abs()))) {
        steps.add(new ClockStep(forwardStep.afterTs(), closedEndTs));
        remainingSteps.remove(forwardStep);
        break;
      }
    }
    return new ClockHistory(
        gaps,
        ClockStep.mergeSteps(backwardSteps, steps),
        List.copyOf(remainingSteps),
        step.untilTs() < closedEndTs ? new ClockStep(step.untilTs(), closedEndTs) : null);
  }
}

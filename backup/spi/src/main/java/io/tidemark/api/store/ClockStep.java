package io.tidemark.api.store;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The times above {@code afterTs} and below {@code untilTs}, across which a clock has stepped. */
public record ClockStep(long afterTs, long untilTs) {
  /** Beyond this count the oldest steps become one, which also contains the times between them. */
  private static final int MAX_STEP_COUNT = 100;

  public boolean containsTimestamp(long timestamp) {
    return afterTs < timestamp && timestamp < untilTs;
  }

  /** Returns disjoint steps, in time order, that contain every time of both lists. */
  public static List<ClockStep> mergeSteps(List<ClockStep> first, List<ClockStep> second) {
    List<ClockStep> sorted =
        Stream.concat(first.stream(), second.stream())
            .sorted(Comparator.comparingLong(ClockStep::afterTs))
            .toList();
    List<ClockStep> merged = new ArrayList<>();
    for (ClockStep step : sorted) {
      boolean adjoinsLast = !merged.isEmpty() && step.afterTs <= merged.getLast().untilTs;
      merged.add(adjoinsLast ? merged.removeLast().extendTo(step) : step);
    }
    while (merged.size() > MAX_STEP_COUNT) {
      merged.addFirst(merged.removeFirst().extendTo(merged.removeFirst()));
    }
    return List.copyOf(merged);
  }

  private ClockStep extendTo(ClockStep later) {
    return new ClockStep(afterTs, Math.max(untilTs, later.untilTs));
  }
}

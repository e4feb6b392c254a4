package io.tidemark.registry.timeline;

import java.time.Instant;

/** The earliest and the latest time that a clock can have shown at one moment. */
record TimeBounds(Instant earliest, Instant latest) {
  static TimeBounds of(Instant time) {
    return new TimeBounds(time, time);
  }

  boolean agreesWith(TimeBounds other) {
    return !earliest.isAfter(other.latest.plus(ClockHistory.TOLERANCE))
        && !other.earliest.isAfter(latest.plus(ClockHistory.TOLERANCE));
  }
}

package io.tidemark.coordinator.statemachine;

import com.google.common.collect.Comparators;
import io.tidemark.api.Timestamps;
import java.time.Duration;
import java.util.OptionalLong;

/**
 * Decides when a higher minimum is worth a PUT. Not thread-safe.
 *
 * <p>The reports of one flush raise the minimum in many small steps and then one large step. Writes
 * are serial, so publishing a small step would delay the large one. A large gain is therefore
 * published at once, and a small one only if it has waited. A flush is a large gain at any
 * interval.
 */
final class PublishPacer {
  static final Duration MAX_THRESHOLD = Duration.ofMillis(100);

  /** The smallest gain that is published at once, and how long a smaller one waits. */
  private final Duration threshold;

  private OptionalLong pendingSinceNanos = OptionalLong.empty();

  PublishPacer(Duration flushInterval) {
    threshold = Comparators.min(MAX_THRESHOLD, flushInterval.dividedBy(2));
  }

  /** Returns whether to publish {@code minimumTs} now, at the monotonic time {@code nowNanos}. */
  boolean shouldPublish(OptionalLong publishedTs, long minimumTs, long nowNanos) {
    if (publishedTs.isPresent() && minimumTs <= publishedTs.getAsLong()) {
      return false;
    }
    long sinceNanos = pendingSinceNanos.orElse(nowNanos);
    boolean isDue =
        publishedTs.isEmpty()
            || minimumTs >= Timestamps.plus(publishedTs.getAsLong(), threshold)
            || nowNanos - sinceNanos >= threshold.toNanos();
    pendingSinceNanos = isDue ? OptionalLong.empty() : OptionalLong.of(sinceNanos);
    return isDue;
  }
}

package io.tidemark.node.health;

import com.google.common.collect.EvictingQueue;
import java.time.Duration;
import java.util.Collections;
import java.util.Queue;

/** How late this process's threads wake up, which shows a lack of CPU time. Not thread-safe. */
final class SchedulingDelay {
  private static final int SAMPLE_COUNT = 3;

  private final Queue<Duration> delays = EvictingQueue.create(SAMPLE_COUNT);

  SchedulingDelay() {
    delays.addAll(Collections.nCopies(SAMPLE_COUNT, Duration.ZERO));
  }

  /** Adds a sample and returns the median of the recent ones, which a single pause cannot raise. */
  Duration recordDelay(Duration delay) {
    delays.add(delay);
    return delays.stream().sorted().toList().get(SAMPLE_COUNT / 2);
  }
}

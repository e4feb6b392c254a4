package io.tidemark.runtime.concurrent;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.grpc.Deadline;
import io.tidemark.api.UnavailableException;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** The state of one retry loop: jittered exponential delays until a deadline. Not thread-safe. */
public final class Backoff {
  private static final long INITIAL_DELAY_MILLIS = 5;
  private static final long MAX_DELAY_MILLIS = 250;
  private static final long MAX_CLIENT_TRAFFIC_DELAY_MILLIS = 1000;

  private final Deadline deadline;
  private final long maxDelayMillis;
  private long delayMillis;

  public Backoff(Deadline deadline) {
    this(deadline, MAX_DELAY_MILLIS);
  }

  private Backoff(Deadline deadline, long maxDelayMillis) {
    this.deadline = deadline;
    this.maxDelayMillis = maxDelayMillis;
  }

  /**
   * Returns a backoff with longer delays, for loops that thousands of threads can be in at once.
   */
  public static Backoff forClientTraffic(Deadline deadline) {
    return new Backoff(deadline, MAX_CLIENT_TRAFFIC_DELAY_MILLIS);
  }

  /**
   * Sleeps until the next attempt is due. The first retry is immediate, because it usually follows
   * a redirect.
   *
   * @throws UnavailableException with {@code failure} in its message, if the deadline would pass
   */
  public void awaitRetry(@Nullable String failure) {
    if (!tryAwaitRetry()) {
      throw new UnavailableException("timed out: " + failure);
    }
  }

  /** As {@link #awaitRetry}, but returns false if the deadline would pass. */
  public boolean tryAwaitRetry() {
    long sleepMillis = ThreadLocalRandom.current().nextLong(delayMillis / 2, delayMillis + 1);
    if (deadline.timeRemaining(MILLISECONDS) <= sleepMillis) {
      return false;
    }
    delayMillis = Math.clamp(2 * delayMillis, INITIAL_DELAY_MILLIS, maxDelayMillis);
    try {
      Thread.sleep(sleepMillis);
      return true;
    } catch (InterruptedException e) {
      throw Deadlines.propagateInterrupt(e);
    }
  }
}

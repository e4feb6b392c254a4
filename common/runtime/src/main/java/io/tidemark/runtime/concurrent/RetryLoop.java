package io.tidemark.runtime.concurrent;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.grpc.Deadline;
import io.tidemark.api.UnavailableException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The state of one execution of a {@link RetryPolicy}. Not thread-safe. */
public final class RetryLoop {
  private final RetryPolicy policy;
  private final @Nullable Deadline deadline;
  private final long startNanos = System.nanoTime();
  private long attemptCount;

  RetryLoop(RetryPolicy policy, @Nullable Deadline deadline) {
    this.policy = policy;
    this.deadline = deadline;
  }

  /**
   * Sleeps until the next attempt is due.
   *
   * @throws UnavailableException with {@code failure} in its message, if no attempt remains
   */
  public void awaitRetry(@Nullable String failure) {
    if (!tryAwaitRetry()) {
      throw new UnavailableException("timed out: " + failure);
    }
  }

  /** As {@link #awaitRetry}, but returns false if no attempt remains. */
  public boolean tryAwaitRetry() {
    attemptCount++;
    long remainingNanos = NANOSECONDS.convert(policy.timeout()) - (System.nanoTime() - startNanos);
    long delayNanos = Math.min(policy.delayNanos().applyAsLong(attemptCount), remainingNanos);
    if (attemptCount >= policy.maxAttempts()
        || remainingNanos <= 0
        || (deadline != null && deadline.timeRemaining(NANOSECONDS) <= delayNanos)) {
      return false;
    }
    try {
      // Unlike TimeUnit.sleep, this detects an interrupt even if the delay is zero.
      Thread.sleep(Duration.ofNanos(delayNanos));
      return true;
    } catch (InterruptedException e) {
      throw Deadlines.propagateInterrupt(e);
    }
  }
}

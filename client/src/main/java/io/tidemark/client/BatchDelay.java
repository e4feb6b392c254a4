package io.tidemark.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.concurrent.Semaphore;

/** The pause of a sender between two messages, which an urgent request ends early. Thread-safe. */
final class BatchDelay {
  private final long intervalNanos;
  private final Semaphore urgentRequests = new Semaphore(0);

  BatchDelay(Duration interval) {
    intervalNanos = interval.toNanos();
  }

  /** Call this after the urgent request has been queued. */
  void skipDelay() {
    urgentRequests.release();
  }

  /** Call this before the queue is read, so that the requests in it do not end the next pause. */
  void startBatch() {
    urgentRequests.drainPermits();
  }

  void awaitNextBatch() throws InterruptedException {
    var _ = urgentRequests.tryAcquire(intervalNanos, NANOSECONDS);
  }
}

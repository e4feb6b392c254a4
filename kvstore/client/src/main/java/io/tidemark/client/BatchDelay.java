package io.tidemark.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.concurrent.Semaphore;

/** The pause of a sender between two messages, which an urgent request ends early. Thread-safe. */
final class BatchDelay {
  private final BatchInterval interval;
  private final Semaphore urgentRequests = new Semaphore(0);

  BatchDelay(BatchInterval interval) {
    this.interval = interval;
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
    try {
      var _ = urgentRequests.tryAcquire(interval.startPause(), NANOSECONDS);
    } finally {
      interval.finishPause();
    }
  }
}

package io.tidemark.etcd;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import java.time.Duration;

/**
 * Detects a reader that falls behind although it mostly waits for its member. The period of
 * observation doubles each time, because every member may be as slow. Not thread-safe.
 */
final class ReaderPace {
  private final GrowingTimeout period;
  private final Stopwatch periodTime;
  private final Stopwatch receiveTime;

  /** The number of unread revisions at the start of the period; negative before the first batch. */
  private long startBacklog = -1;

  private boolean isFallingBehind;

  ReaderPace(GrowingTimeout period, Ticker ticker) {
    this.period = period;
    periodTime = Stopwatch.createStarted(ticker);
    receiveTime = Stopwatch.createUnstarted(ticker);
  }

  void startBatch() {
    if (!receiveTime.isRunning()) {
      receiveTime.start();
    }
  }

  /** {@code backlog} is the number of revisions that were unread at the start of the batch. */
  void finishBatch(long backlog) {
    receiveTime.stop();
    Duration timeout = period.getTimeout();
    if (periodTime.elapsed().compareTo(timeout) < 0) {
      startBacklog = startBacklog < 0 ? backlog : startBacklog;
      return;
    }
    // After a switch the member may be slower than the last, even if the backlog no longer grows.
    if ((period.isRaised() || (startBacklog >= 0 && backlog > startBacklog))
        && receiveTime.elapsed().multipliedBy(2).compareTo(periodTime.elapsed()) > 0) {
      isFallingBehind = true;
      period.recordExpiry(timeout);
    }
    startBacklog = backlog;
    periodTime.reset().start();
    receiveTime.reset();
  }

  boolean isFallingBehind() {
    return isFallingBehind;
  }
}

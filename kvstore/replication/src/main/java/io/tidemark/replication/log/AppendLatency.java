package io.tidemark.replication.log;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.collect.Comparators;
import java.time.Duration;

/** Times the appends to one log, which do not overlap. Thread-safe, and never waits for I/O. */
final class AppendLatency {
  private final Stopwatch runningAppend;
  private Duration maximum = Duration.ZERO;

  AppendLatency(Ticker ticker) {
    runningAppend = Stopwatch.createUnstarted(ticker);
  }

  synchronized void startAppend() {
    runningAppend.start();
  }

  synchronized void finishAppend() {
    maximum = pollMaximum();
    runningAppend.reset();
  }

  /** Returns the longest append that is running or has finished since the previous call. */
  synchronized Duration pollMaximum() {
    Duration latency = Comparators.max(maximum, runningAppend.elapsed());
    maximum = Duration.ZERO;
    return latency;
  }
}

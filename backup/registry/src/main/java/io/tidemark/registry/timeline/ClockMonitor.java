package io.tidemark.registry.timeline;

import com.google.common.base.Ticker;
import io.tidemark.api.Timestamps;
import io.tidemark.api.store.ClockStep;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.zookeeper.Document;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the clock of a {@link Timeline}, and keeps its {@link ClockHistory}. Thread-safe. */
final class ClockMonitor {
  /** A time of the clock, and that of this process's monotonic clock. */
  record Reading(Instant time, long tickerNanos) {
    long getTimestamp() {
      return Timestamps.fromInstant(time);
    }
  }

  private final InstantSource clock;
  private final Ticker ticker;
  private final Document<ClockHistory> history;

  /** The closed timestamp at the last disagreement of the clocks. */
  private final Document<Long> stallTs;

  private volatile @Nullable Reading lastReading;

  ClockMonitor(MetadataClient metadata, InstantSource clock, Ticker ticker) {
    this.clock = clock;
    this.ticker = ticker;
    history = metadata.openDocument("timeline-clock", ClockHistory.class, ClockHistory.EMPTY);
    stallTs = metadata.openDocument("timeline-clock-stall", Long.class, 0L);
  }

  /** Records a disagreement of the clocks, which stalls the timeline at {@code closedTs}. */
  Reading readClock(long closedTs) {
    try {
      return new Reading(clock.instant(), ticker.read());
    } catch (ConfirmedClock.DisagreementException e) {
      stallTs.updateValue(current -> Math.max(current, closedTs));
      throw e;
    }
  }

  List<ClockStep> readBackwardSteps() {
    return history.readValue().backwardSteps();
  }

  /** Records {@code reading}, which was taken after {@code closedTs} was closed; 0 if none was. */
  void recordReading(long closedTs, Reading reading) {
    Reading last = lastReading;
    long nowTs = reading.getTimestamp();
    Duration elapsed =
        last == null ? null : Duration.ofNanos(reading.tickerNanos - last.tickerNanos);
    Duration step =
        last == null
            ? Duration.ZERO
            : Duration.between(last.time, reading.time)
                .minusNanos(reading.tickerNanos - last.tickerNanos);
    boolean isIrregular = closedTs > 0 && ClockHistory.isIrregular(closedTs, nowTs);
    if (isIrregular && nowTs > closedTs && stallTs.readValue() >= closedTs) {
      history.updateValue(current -> current.addStall(closedTs, nowTs));
    }
    if (isIrregular || hasPendingTimes()) {
      history.updateValue(
          current -> {
            ClockHistory passed = current.passPendingTimes(nowTs, elapsed);
            return isIrregular ? passed.addReading(closedTs, nowTs, step) : passed;
          });
    }
    lastReading = reading;
  }

  /** A clock that is behind passes closed times also while the source does not answer. */
  void recordReadingDuringOutage(long closedTs) {
    Reading reading = readClock(closedTs);
    if (reading.getTimestamp() < closedTs || hasPendingTimes()) {
      recordReading(closedTs, reading);
    }
  }

  private boolean hasPendingTimes() {
    return (lastReading == null ? history.readValue() : history.getCachedValue()).pendingTimes()
        != null;
  }
}

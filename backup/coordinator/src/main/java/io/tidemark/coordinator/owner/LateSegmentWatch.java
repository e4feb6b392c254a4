package io.tidemark.coordinator.owner;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import io.tidemark.api.GroupId;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.Lineage;
import io.tidemark.api.store.RejoinVersion;
import io.tidemark.coordinator.context.TaskStorage;
import io.tidemark.coordinator.statemachine.RejoinBarrier;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats a {@link LineageRecovery} after a leaderless rejoin. Storage can apply the PUT of a
 * crashed leader after the first search, and a restore refuses every time after a fork that such a
 * segment reveals.
 */
record LateSegmentWatch(LineageRecovery recovery, Consumer<List<Map<GroupId, Lineage>>> listener)
    implements Runnable {
  /** S3 refuses a request 15 minutes after it was signed. */
  private static final Duration WATCH_DURATION = Duration.ofMinutes(20);

  private static final Duration MIN_INTERVAL = Duration.ofSeconds(1);
  private static final Logger logger = LoggerFactory.getLogger(LateSegmentWatch.class);

  /**
   * Returns the watch that an earlier owner may have left unfinished, if that owner can have
   * published {@code baselineTs} after {@code rejoin}. The late segments are then before the
   * baseline.
   */
  static Optional<LateSegmentWatch> findUnfinishedWatch(
      TaskStorage storage,
      RejoinVersion rejoin,
      long baselineTs,
      Consumer<List<Map<GroupId, Lineage>>> listener) {
    Instant earliestTime = rejoin.time().minus(RejoinBarrier.MAX_CLOCK_SKEW);
    Instant latestTime = rejoin.time().plus(RejoinBarrier.MAX_CLOCK_SKEW);
    Instant baselineTime = Timestamps.toInstant(baselineTs);
    if (baselineTime.isBefore(earliestTime)
        || baselineTime.isAfter(latestTime.plus(WATCH_DURATION))) {
      return Optional.empty();
    }
    var barrier =
        new RejoinBarrier(Optional.of(rejoin), OptionalLong.of(Timestamps.fromInstant(latestTime)));
    long firstTs = Timestamps.fromInstant(earliestTime.minus(WATCH_DURATION));
    return Optional.of(
        new LateSegmentWatch(
            new LineageRecovery(storage, firstTs, barrier, earliestTime), listener));
  }

  /** Ends on an interrupt, or after a search that began later than {@link #WATCH_DURATION}. */
  @Override
  public void run() {
    var stopwatch = Stopwatch.createStarted();
    for (boolean isFinished = false; !isFinished; ) {
      try {
        Thread.sleep(Comparators.max(MIN_INTERVAL, stopwatch.elapsed().dividedBy(4)));
        boolean isLastSearch = stopwatch.elapsed().compareTo(WATCH_DURATION) > 0;
        listener.accept(recovery.recoverLineages());
        isFinished = isLastSearch;
      } catch (InterruptedException _) {
        return;
      } catch (TidemarkException e) {
        logger.info("Retrying the search for late segments: {}", e.getMessage());
      }
    }
  }
}

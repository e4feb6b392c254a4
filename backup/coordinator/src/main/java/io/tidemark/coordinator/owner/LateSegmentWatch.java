package io.tidemark.coordinator.owner;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import io.tidemark.api.GroupId;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.feed.Lineage;
import java.time.Duration;
import java.util.List;
import java.util.Map;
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

package io.tidemark.cli.backup;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.Change;
import io.tidemark.api.Timestamps;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.feed.RangeDelete;
import io.tidemark.restore.read.ChangeFollower;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Polls a {@link ChangeFollower} for {@code backup changes --follow}, through storage outages. */
final class FollowLoop {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  /** Longer than the flush interval of an idle task, so that a healthy one needs no listing. */
  private static final Duration SUCCESSOR_POLL_INTERVAL = Duration.ofSeconds(3);

  private final ChangeFollower follower;
  private final Consumer<String> progress;
  private final Stopwatch sinceAdvance = Stopwatch.createStarted();
  private String lastMessage = "";

  FollowLoop(ChangeFollower follower, Consumer<String> progress) {
    this.follower = follower;
    this.progress = progress;
  }

  /** Returns only if {@code stopsAtEnd}, once the incarnation has ended and is fully read. */
  void runUntilStopped(
      Consumer<Change> writes,
      Consumer<RangeDelete> rangeDeletes,
      LongConsumer resolvedTimes,
      boolean stopsAtEnd) {
    while (!Thread.currentThread().isInterrupted() && !(stopsAtEnd && follower.hasEnded())) {
      try {
        if (follower.readNextPeriod(writes, rangeDeletes)) {
          resolvedTimes.accept(follower.getResolvedTs());
          sinceAdvance.reset().start();
        } else {
          awaitPublish();
        }
        reportState();
      } catch (UnavailableException e) {
        reportOnce("Storage is unavailable; retrying: " + e.getMessage());
        Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL);
      }
    }
  }

  private void awaitPublish() {
    if (sinceAdvance.elapsed().compareTo(SUCCESSOR_POLL_INTERVAL) >= 0) {
      follower.followSuccessor();
      sinceAdvance.reset().start();
    }
    Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
  }

  private void reportState() {
    reportOnce(
        follower.hasEnded()
            ? "Incarnation %s has ended, so it has no write after %s"
                .formatted(
                    follower.getLayout().incarnation(), Timestamps.format(follower.getResolvedTs()))
            : "Following incarnation " + follower.getLayout().incarnation());
  }

  private void reportOnce(String message) {
    if (!message.equals(lastMessage)) {
      progress.accept(message);
      lastMessage = message;
    }
  }
}

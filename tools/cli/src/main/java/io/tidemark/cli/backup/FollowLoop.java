package io.tidemark.cli.backup;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.Change;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.Timestamps;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.feed.RangeDelete;
import io.tidemark.restore.read.ChangeFollower;
import io.tidemark.storage.ObjectStore;
import java.time.Duration;
import java.util.HashSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Polls a {@link ChangeFollower} for {@code backup changes --follow}, through storage outages. */
final class FollowLoop implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  /** Longer than the flush interval of an idle task, so that a healthy one needs no listing. */
  private static final Duration SUCCESSOR_POLL_INTERVAL = Duration.ofSeconds(3);

  private final Supplier<ObjectStore> openStore;
  private final BiFunction<ObjectStore, OptionalLong, ChangeFollower> openFollower;
  private final Consumer<String> progress;
  private final Stopwatch sinceAdvance = Stopwatch.createStarted();
  private ObjectStore store;
  private ChangeFollower follower;

  /** The messages since the state was last reported, so that a retry repeats none. */
  private final Set<String> reportedMessages = new HashSet<>();

  /** {@code openFollower} starts after the given time, first after {@code fromTs}. */
  FollowLoop(
      Supplier<ObjectStore> openStore,
      BiFunction<ObjectStore, OptionalLong, ChangeFollower> openFollower,
      OptionalLong fromTs,
      Consumer<String> progress) {
    this.openStore = openStore;
    this.openFollower = openFollower;
    this.progress = progress;
    store = openStore.get();
    follower = openFollowerOrClose(store, fromTs);
  }

  private ChangeFollower openFollowerOrClose(ObjectStore newStore, OptionalLong fromTs) {
    try {
      return openFollower.apply(newStore, fromTs);
    } catch (RuntimeException e) {
      newStore.close();
      throw e;
    }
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
        reopenStorage();
      }
    }
  }

  /** The handle of a directory does not survive a remount. */
  private void reopenStorage() {
    try {
      ObjectStore newStore = openStore.get();
      ChangeFollower newFollower =
          openFollowerOrClose(newStore, OptionalLong.of(follower.getResolvedTs()));
      close();
      store = newStore;
      follower = newFollower;
    } catch (TidemarkException e) {
      // An empty mount point has no backup, and the earlier handle may still recover.
      reportOnce("Cannot open the backup again; retrying: " + e.getMessage());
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
    String state =
        follower.hasEnded()
            ? "Incarnation %s has ended, so it has no write after %s"
                .formatted(
                    follower.getLayout().incarnation(), Timestamps.format(follower.getResolvedTs()))
            : "Following incarnation " + follower.getLayout().incarnation();
    if (!reportedMessages.equals(Set.of(state))) {
      reportedMessages.clear();
      reportOnce(state);
    }
  }

  private void reportOnce(String message) {
    if (reportedMessages.add(message)) {
      progress.accept(message);
    }
  }

  @Override
  public void close() {
    follower.close();
    store.close();
  }
}

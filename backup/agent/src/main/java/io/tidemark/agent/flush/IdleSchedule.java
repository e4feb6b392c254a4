package io.tidemark.agent.flush;

import io.tidemark.api.GroupId;
import io.tidemark.api.feed.ChangeFeed;
import io.tidemark.api.feed.Watermark;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides which ticks a node skips while the owner finds the cluster idle. The remaining ticks
 * coincide on all nodes. Only {@link #setIdle} may be called from another thread.
 */
final class IdleSchedule {
  private final ChangeFeed feed;
  private final Duration idleInterval;
  private final Map<GroupId, Long> flushedOffsets = new HashMap<>();
  private volatile boolean isIdle;
  private long lastPeriod;

  IdleSchedule(ChangeFeed feed, Duration idleInterval) {
    this.feed = feed;
    this.idleInterval = idleInterval;
  }

  /** Returns whether this ends an idle period, so that a write is waiting for this node. */
  synchronized boolean setIdle(boolean isNowIdle) {
    boolean wasIdle = isIdle;
    isIdle = isNowIdle;
    return wasIdle && !isNowIdle;
  }

  void recordFlush(List<Watermark> watermarks, Instant wallTime) {
    lastPeriod = computePeriod(wallTime);
    watermarks.forEach(watermark -> flushedOffsets.put(watermark.group(), watermark.offset()));
  }

  boolean canSkipTick(Instant wallTime) {
    return isIdle
        && computePeriod(wallTime) == lastPeriod
        && feed.listLedGroups().stream().noneMatch(this::hasUnflushedChanges);
  }

  private boolean hasUnflushedChanges(GroupId group) {
    Long offset = flushedOffsets.get(group);
    return offset == null || feed.estimateBacklogBytes(group, offset) > 0;
  }

  private long computePeriod(Instant wallTime) {
    return Math.floorDiv(wallTime.toEpochMilli(), idleInterval.toMillis());
  }
}

package io.tidemark.agent.upload;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Which nodes an uploader waits for: those that have relayed recently, but not yet for a tick. The
 * checkpoint needs all of them, so that wait adds no lag. It has no clock. Not thread-safe.
 */
final class PendingRelays {
  private record Arrival(long tick, long nanos) {}

  private final Duration flushInterval;
  private final Duration expiry;
  private final Map<String, Arrival> lastArrivals = new HashMap<>();
  private long lastArrivalNanos;

  /** Excludes the ticks that all nodes skip while the cluster is idle. */
  private long activeNanos;

  PendingRelays(Duration flushInterval) {
    this.flushInterval = flushInterval;
    expiry = flushInterval.plusSeconds(1);
  }

  /**
   * Records a segment, and returns whether {@code node} was expected. A new node may be the first
   * of several that change their uploader.
   */
  boolean recordArrival(String node, long tick, long nowNanos) {
    activeNanos += Math.clamp(nowNanos - lastArrivalNanos, 0, flushInterval.toNanos());
    lastArrivalNanos = nowNanos;
    lastArrivals.values().removeIf(arrival -> activeNanos - arrival.nanos() > expiry.toNanos());
    return lastArrivals.put(node, new Arrival(tick, activeNanos)) != null;
  }

  /** Stops waiting for {@code node}, until it relays again. */
  void removeNode(String node) {
    lastArrivals.remove(node);
  }

  /** Returns whether every recent node has relayed for {@code tick} or a later one. */
  boolean isComplete(long tick) {
    return lastArrivals.values().stream().allMatch(arrival -> arrival.tick() >= tick);
  }
}

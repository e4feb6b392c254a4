package io.tidemark.node.health;

import io.grpc.Deadline;
import io.prometheus.metrics.core.metrics.Counter;
import io.tidemark.api.GroupId;
import io.tidemark.runtime.concurrent.Deadlines;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Why this node should not receive a group at present. Peers ask for it before they hand one over,
 * so leaderships stay where they are when all nodes are slow. Thread-safe.
 */
public final class LeaderEligibility {
  private static final Logger logger = LoggerFactory.getLogger(LeaderEligibility.class);

  /** Covers the checks that happen to find no old entry on an overloaded node. */
  private static final Duration DEGRADATION_LIFETIME = Duration.ofSeconds(5);

  /** A node that leads nothing has no latency to measure, so only a return can test it again. */
  private static final int RETURN_DELAYS_PER_OVERLOAD = 10;

  private static final Counter HANDOFFS =
      Counter.builder()
          .name("tidemark_node_slow_handoffs_total")
          .help("Leader transfers that this node began because it was slow or could not upload.")
          .register();

  private record Reason(String description, Deadline expiry) {}

  private final Duration leaderReturnDelay;
  private final WakeupDelayMeter wakeupDelayMeter = new WakeupDelayMeter();
  private @Nullable Reason reason;
  private @Nullable Deadline overloadExpiry;
  private volatile boolean hasMetadata = true;

  public LeaderEligibility(Duration leaderReturnDelay) {
    this.leaderReturnDelay = leaderReturnDelay;
  }

  public WakeupDelayMeter getWakeupDelayMeter() {
    return wakeupDelayMeter;
  }

  public synchronized Optional<String> findDescription() {
    return Optional.ofNullable(reason)
        .filter(current -> !current.expiry().isExpired())
        .map(Reason::description);
  }

  /** An overloaded node takes no group back, but still takes over from a stalled leader. */
  public synchronized boolean isOverloaded() {
    return overloadExpiry != null && !overloadExpiry.isExpired();
  }

  public synchronized void recordOverload() {
    overloadExpiry =
        Deadlines.createDeadline(leaderReturnDelay.multipliedBy(RETURN_DELAYS_PER_OVERLOAD));
  }

  /** A node without metadata takes no group back, but still takes over from a stalled leader. */
  public boolean hasMetadata() {
    return hasMetadata;
  }

  void setHasMetadata(boolean isConnected) {
    hasMetadata = isConnected;
  }

  void recordDegradation(String description) {
    recordReason(description, DEGRADATION_LIFETIME);
  }

  /** Lasts long, so that a group that is slow on every node does not keep changing its leader. */
  void recordHandoff(GroupId group, String successor, String cause) {
    recordReason("handed off its leaderships because " + cause, leaderReturnDelay);
    HANDOFFS.inc();
    logger.warn("Handing group {} to {} because {}", group, successor, cause);
  }

  private synchronized void recordReason(String description, Duration lifetime) {
    Deadline expiry = Deadlines.createDeadline(lifetime);
    if (reason == null || reason.expiry().isBefore(expiry)) {
      reason = new Reason(description, expiry);
    }
  }
}

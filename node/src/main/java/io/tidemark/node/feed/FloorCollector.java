package io.tidemark.node.feed;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.grpc.Deadline;
import io.prometheus.metrics.core.metrics.Counter;
import io.tidemark.api.GroupId;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.Timestamps;
import io.tidemark.api.proto.LockInfo;
import io.tidemark.client.routing.RouteCache;
import io.tidemark.runtime.concurrent.Deadlines;
import io.tidemark.store.proto.FloorRequest;
import io.tidemark.store.proto.FloorResponse;
import io.tidemark.store.transaction.LockedTransaction;
import io.tidemark.store.watermark.FloorTracker;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the checks of one replica's {@link FloorTracker}, with at most one in flight to each group.
 * Thread-safe.
 */
final class FloorCollector {
  private static final Logger logger = LoggerFactory.getLogger(FloorCollector.class);

  private static final Duration ROUTE_TIMEOUT = Duration.ofSeconds(1);

  private static final Counter NAMED_TRANSACTIONS =
      Counter.builder()
          .name("tidemark_node_floor_keys_total")
          .help("Primary keys that this node has sent in floor requests.")
          .register();

  private final FloorClient client;
  private final RouteCache routes;

  // Guarded by this.
  private final FloorTracker tracker = new FloorTracker();
  private final Map<GroupId, Long> startRoundsByActiveGroup = new HashMap<>();
  private long round;
  private long targetTs;

  FloorCollector(FloorClient client, RouteCache routes) {
    this.client = client;
    this.routes = routes;
  }

  /**
   * Tries to raise the floors of {@code transactions} to {@code targetTs}. A late response benefits
   * the next round, which does not wait for a group that is still busy with this one.
   *
   * @param timeoutPolicy returns how long to wait, given the distance of the lowest floor from
   *     {@code targetTs}
   */
  synchronized void collectFloors(
      List<LockedTransaction> transactions, long targetTs, UnaryOperator<Duration> timeoutPolicy) {
    this.targetTs = targetTs;
    long currentRound = ++round;
    tracker.beginRound(transactions, targetTs);
    Duration distance =
        Duration.ofMillis(Timestamps.toMillis(targetTs - tracker.findLowestDueFloorTs()));
    Deadline deadline = Deadlines.createDeadline(timeoutPolicy.apply(distance));
    startChecks(currentRound);
    try {
      while (startRoundsByActiveGroup.containsValue(currentRound) && !deadline.isExpired()) {
        NANOSECONDS.timedWait(this, deadline.timeRemaining(NANOSECONDS));
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  synchronized FloorTracker.Close prepareClose(long closedTs) {
    return tracker.prepareClose(closedTs);
  }

  synchronized List<LockInfo> listLocksToPush(long timestamp) {
    return tracker.listLocksToPush(timestamp);
  }

  private synchronized void startChecks(long startRound) {
    for (GroupId group : tracker.listDueGroups()) {
      if (startRoundsByActiveGroup.putIfAbsent(group, startRound) == null) {
        Thread.startVirtualThread(() -> runChecks(group, startRound));
      }
    }
  }

  private void runChecks(GroupId group, long startRound) {
    for (var check = takeCheck(group); check.isPresent(); check = takeCheck(group)) {
      try {
        runCheck(check.get(), startRound);
      } catch (TidemarkException e) {
        logger.debug("Cannot locate a primary that has left group {}: {}", group, e.getMessage());
      } catch (RuntimeException e) {
        logger.error("Cannot collect the floors of group {}", group, e);
      }
    }
  }

  private void runCheck(FloorTracker.Check check, long startRound) {
    FloorRequest request = check.buildRequest();
    NAMED_TRANSACTIONS.inc(request.getPrimaryKeysCount());
    Optional<FloorResponse> response = client.fetchFloors(request, getTargetTs());
    if (response.isEmpty()) {
      return;
    }
    Deadline deadline = Deadlines.createDeadline(ROUTE_TIMEOUT);
    for (FloorTracker.MovedPrimary moved : applyResponse(check, response.get())) {
      GroupId group = routes.findGroup(moved.primaryKey(), deadline);
      if (group.value() == request.getGroup()) {
        group = routes.fetchGroup(moved.primaryKey(), deadline);
      }
      synchronized (this) {
        tracker.relocatePrimary(moved.startTs(), group);
        startChecks(startRound);
      }
    }
  }

  /** Returns the next check of {@code group}, or ends its activity. */
  private synchronized Optional<FloorTracker.Check> takeCheck(GroupId group) {
    Optional<FloorTracker.Check> check = tracker.takeCheck(group);
    if (check.isEmpty()) {
      Long startRound = startRoundsByActiveGroup.remove(group);
      if (!startRoundsByActiveGroup.containsValue(startRound)) {
        notifyAll();
      }
    }
    return check;
  }

  private synchronized long getTargetTs() {
    return targetTs;
  }

  private synchronized List<FloorTracker.MovedPrimary> applyResponse(
      FloorTracker.Check check, FloorResponse response) {
    return tracker.applyResponse(check, response);
  }
}

package io.tidemark.node.feed;

import io.grpc.Deadline;
import io.prometheus.metrics.core.metrics.Counter;
import io.tidemark.api.GroupId;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.LockInfo;
import io.tidemark.client.routing.RouteCache;
import io.tidemark.engine.proto.FloorRequest;
import io.tidemark.engine.proto.FloorResponse;
import io.tidemark.engine.transaction.LockedTransaction;
import io.tidemark.engine.watermark.FloorTracker;
import io.tidemark.runtime.concurrent.Deadlines;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the checks of one replica's {@link FloorTracker}, with at most one in flight to each group.
 * Thread-safe.
 */
final class FloorCollector {
  private static final Logger logger = LoggerFactory.getLogger(FloorCollector.class);

  /**
   * When commits slow down, most locks become old, and a request for each would slow them further.
   * See journal/lock-floors.md.
   */
  private static final int MAX_GROUPS_PER_ROUND = 16;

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
  private final Set<GroupId> activeGroups = new HashSet<>();
  private long targetTs;

  FloorCollector(FloorClient client, RouteCache routes) {
    this.client = client;
    this.routes = routes;
  }

  /**
   * Starts to raise the floors of {@code transactions} to {@code targetTs}, the lowest first. Never
   * waits.
   *
   * @param overdueTs a floor below it is raised even if that exceeds the limit on requests
   */
  synchronized void startRound(
      List<LockedTransaction> transactions, long targetTs, long overdueTs) {
    this.targetTs = targetTs;
    tracker.beginRound(transactions, targetTs);
    tracker.limitDueGroups(MAX_GROUPS_PER_ROUND, overdueTs);
    startChecks();
  }

  synchronized void forgetTransactions() {
    tracker.beginRound(List.of(), targetTs);
  }

  synchronized FloorTracker.Close prepareClose(long closedTs) {
    return tracker.prepareClose(closedTs);
  }

  synchronized List<LockInfo> listLocksToPush(long timestamp) {
    return tracker.listLocksToPush(timestamp);
  }

  private synchronized void startChecks() {
    for (GroupId group : tracker.listDueGroups()) {
      if (activeGroups.add(group)) {
        Thread.startVirtualThread(() -> runChecks(group));
      }
    }
  }

  private void runChecks(GroupId group) {
    for (var check = takeCheck(group); check.isPresent(); check = takeCheck(group)) {
      try {
        runCheck(check.get());
      } catch (TidemarkException e) {
        logger.debug("Cannot locate a primary that has left group {}: {}", group, e.getMessage());
      } catch (RuntimeException e) {
        logger.error("Cannot collect the floors of group {}", group, e);
      }
    }
  }

  private void runCheck(FloorTracker.Check check) {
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
        startChecks();
      }
    }
  }

  /** Returns the next check of {@code group}, or ends its activity. */
  private synchronized Optional<FloorTracker.Check> takeCheck(GroupId group) {
    Optional<FloorTracker.Check> check = tracker.takeCheck(group);
    if (check.isEmpty()) {
      activeGroups.remove(group);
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

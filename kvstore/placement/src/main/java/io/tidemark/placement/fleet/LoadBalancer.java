package io.tidemark.placement.fleet;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.EvictingQueue;
import io.prometheus.metrics.core.metrics.Counter;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.GroupLoad;
import io.tidemark.api.proto.PingNodeRequest;
import io.tidemark.api.proto.PingNodeResponse;
import io.tidemark.client.admin.ClusterAdmin;
import io.tidemark.placement.fleet.LoadPlanner.Action;
import io.tidemark.placement.fleet.LoadPlanner.MoveRange;
import io.tidemark.placement.fleet.LoadPlanner.TransferLeader;
import io.tidemark.placement.routing.RoutingTable;
import io.tidemark.runtime.concurrent.ConcurrentCalls;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Collects the nodes' load, and carries out what {@link StarvationPlanner} and {@link LoadPlanner}
 * choose. Not thread-safe.
 */
final class LoadBalancer {
  static final Duration WINDOW_DURATION = Duration.ofSeconds(5);

  private static final Logger logger = LoggerFactory.getLogger(LoadBalancer.class);
  private static final Counter ACTIONS =
      Counter.builder()
          .name("tidemark_placement_load_actions_total")
          .help("Range moves and leader transfers that were started to even out the load.")
          .labelNames("action", "outcome")
          .register();

  private final NodeProbe probe;
  private final RoutingTable routingTable;
  private final ClusterAdmin admin;
  private final Queue<LoadWindow> windows = EvictingQueue.create(LoadPlanner.WINDOW_COUNT);
  private final StarvationPlanner starvationPlanner = new StarvationPlanner();

  LoadBalancer(NodeProbe probe, RoutingTable routingTable, ClusterAdmin admin) {
    this.probe = probe;
    this.routingTable = routingTable;
    this.admin = admin;
  }

  /** Closes one window, and returns when the actions that it calls for have ended. */
  void balanceLoad(FleetView view, boolean allowsActions) {
    LoadWindow window = collectWindow(view);
    windows.add(window);
    StarvationPlanner.Plan relief = starvationPlanner.planRelief(window, view);
    if (!allowsActions) {
      windows.clear();
      return;
    }
    relief.starvedNodes().forEach(node -> markStarved(node, window, view));
    List<Action> actions =
        !relief.transfers().isEmpty()
            ? List.copyOf(relief.transfers())
            : LoadPlanner.planActions(List.copyOf(windows), view, routingTable::getRegions);
    if (!actions.isEmpty()) {
      ConcurrentCalls.runAll(actions, actions.size(), action -> applyAction(action, view));
      windows.clear();
      var _ = collectWindow(view); // It mixes the load before and after the actions.
    }
  }

  private void markStarved(String node, LoadWindow window, FleetView view) {
    if (!window.overloadedNodes().contains(node)) {
      logger.warn(
          "Node {} lacks CPU time: its threads wake {} ms late",
          node,
          requireNonNull(window.wakeupDelays().get(node)).toMillis());
    }
    var _ =
        probe.pingNodes(
            List.of(requireNonNull(view.nodes().get(node))),
            PingNodeRequest.newBuilder().setMarksOverloaded(true).build());
  }

  private LoadWindow collectWindow(FleetView view) {
    Map<String, Duration> wakeupDelays = new HashMap<>();
    Map<GroupId, LoadWindow.Group> groups = new HashMap<>();
    Set<String> availableNodes = new HashSet<>();
    Set<String> overloadedNodes = new HashSet<>();
    var request = PingNodeRequest.newBuilder().setCollectsLoad(true).build();
    probe
        .pingNodes(List.copyOf(view.nodes().values()), request)
        .forEach(
            (node, answer) -> {
              PingNodeResponse response = answer.orElse(PingNodeResponse.getDefaultInstance());
              response
                  .getLoad()
                  .getGroupsMap()
                  .forEach((id, load) -> groups.put(new GroupId(id), parseLoad(node, load)));
              if (response.hasLoad()
                  && response.getIneligibilityReason().isEmpty()
                  && view.isEligible(node)) {
                availableNodes.add(node);
              }
              if (response.getLoad().getIsOverloaded()) {
                overloadedNodes.add(node);
              }
              if (response.getLoad().hasWakeupDelayNanos()) {
                wakeupDelays.put(node, Duration.ofNanos(response.getLoad().getWakeupDelayNanos()));
              }
            });
    return new LoadWindow(groups, availableNodes, overloadedNodes, wakeupDelays);
  }

  private void applyAction(Action action, FleetView view) {
    String name = action instanceof MoveRange ? "move_range" : "transfer_leader";
    try {
      switch (action) {
        case MoveRange move -> moveRange(move);
        case TransferLeader transfer ->
            probe.relieveLeader(
                transfer.group(),
                requireNonNull(view.nodes().get(transfer.leader())),
                requireNonNull(view.nodes().get(transfer.successor())),
                transfer.isOverloaded());
      }
      ACTIONS.labelValues(name, "completed").inc();
      logger.info("Balanced the load: {}", action);
    } catch (TidemarkException e) {
      ACTIONS.labelValues(name, "failed").inc();
      logger.info("Could not balance the load with {}: {}", action, e.getMessage());
    }
  }

  private void moveRange(MoveRange move) {
    Stream.of(move.range().startKey(), move.range().endKey())
        .filter(boundary -> boundary.size() > 0)
        .forEach(admin::splitRegion);
    admin.moveRegion(move.range().startKey(), move.target());
  }

  private static LoadWindow.Group parseLoad(String leader, GroupLoad load) {
    return new LoadWindow.Group(
        leader,
        load.getWritesPerSecond(),
        Duration.ofNanos(load.getMeanEntryNanos()),
        load.getSampledKeysList().stream().map(Key::of).toList());
  }
}

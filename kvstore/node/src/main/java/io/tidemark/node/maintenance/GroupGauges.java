package io.tidemark.node.maintenance;

import io.prometheus.metrics.core.metrics.Gauge;
import io.tidemark.engine.GroupStateMachine;
import io.tidemark.engine.GroupStatus;
import io.tidemark.node.group.HostedGroup;
import io.tidemark.node.group.HostedGroups;
import java.util.List;

/** Node totals. Only leaders count regions, locks and moves, so the nodes sum to the cluster. */
final class GroupGauges {
  private static final Gauge REPLICAS = registerGauge("replicas", "Running replicas.");
  private static final Gauge LED_GROUPS =
      registerGauge("led_groups", "Groups that this node leads.");
  private static final Gauge REGIONS = registerGauge("regions", "Regions in led groups.");
  private static final Gauge LOCKS = registerGauge("locks", "Locks in led groups.");
  private static final Gauge MOVES =
      registerGauge("outgoing_moves", "Unfinished moves out of led groups.");

  private GroupGauges() {}

  static void updateGauges(HostedGroups groups) {
    List<GroupStateMachine> stores =
        groups.listLedGroups().stream().map(HostedGroup::getStore).toList();
    List<GroupStatus> statuses = stores.stream().map(GroupStateMachine::getStatus).toList();
    REPLICAS.set(groups.listGroups().size());
    LED_GROUPS.set(stores.size());
    REGIONS.set(statuses.stream().mapToDouble(GroupStatus::regionCount).sum());
    LOCKS.set(statuses.stream().mapToDouble(GroupStatus::lockCount).sum());
    MOVES.set(stores.stream().mapToDouble(store -> store.listOutgoingMoves().size()).sum());
  }

  private static Gauge registerGauge(String name, String help) {
    return Gauge.builder().name("tidemark_node_" + name).help(help).register();
  }
}

package io.tidemark.node.bootstrap;

import static io.tidemark.placement.metadata.GroupAssignment.REPLICA_COUNT;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultimap;
import io.tidemark.api.GroupId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.proto.NodeInventory;
import io.tidemark.placement.metadata.GroupAssignment;
import io.tidemark.placement.metadata.GroupTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Derives a group table from the nodes' inventories. Pure. */
final class RebuiltLayout {
  private RebuiltLayout() {}

  /** Returns the one initialization that the disks name, or an empty string. */
  static String findInitializationId(List<NodeInventory> inventories) {
    TreeMultimap<String, String> nodesById = TreeMultimap.create();
    inventories.forEach(node -> nodesById.put(node.getInitializationId(), node.getNode()));
    nodesById.removeAll("");
    if (nodesById.keySet().size() > 1) {
      throw new InvalidInputException(
          "the nodes have replicas from different initializations: %s; run the nodes of only one"
              .formatted(nodesById));
    }
    return nodesById.isEmpty() ? "" : nodesById.keySet().first();
  }

  /** Assigns each group to the nodes that store it. */
  static GroupTable assignReplicas(List<NodeInventory> inventories) {
    GroupTable table = assignLostReplicas(inventories, GroupTable.EMPTY);
    if (table.groups().isEmpty()) {
      throw new InvalidInputException(
          "none of the %d nodes has a replica; use 'cluster initialize' for a new cluster"
              .formatted(inventories.size()));
    }
    List<Integer> ids = table.groups().stream().map(group -> group.group().value()).toList();
    if (table.hasMissingGroup()) {
      throw new InvalidInputException(
          "the nodes store only the groups %s of 1 to %d; start the other nodes"
              .formatted(ids, ids.getLast()));
    }
    return table;
  }

  /** Returns a table of the stored groups that {@code known} lacks. */
  static GroupTable assignLostReplicas(List<NodeInventory> inventories, GroupTable known) {
    TreeMultimap<Integer, String> nodesByGroup = TreeMultimap.create();
    for (NodeInventory node : inventories) {
      node.getReplicasList()
          .forEach(replica -> nodesByGroup.put(replica.getGroup(), node.getNode()));
    }
    known.groups().forEach(group -> nodesByGroup.removeAll(group.group().value()));
    if (nodesByGroup.isEmpty()) {
      return GroupTable.EMPTY;
    }
    Multiset<String> leaderCounts = HashMultiset.create();
    List<GroupAssignment> groups = new ArrayList<>();
    for (int group : nodesByGroup.keySet()) {
      List<String> nodes = List.copyOf(nodesByGroup.get(group));
      // A membership change accounts for one more. Beyond that, former members could elect a
      // leader, and a log that an override discarded can have the highest term.
      if (nodes.size() > REPLICA_COUNT + 1) {
        throw new InvalidInputException(
            "group %d is stored on %s; empty the disks of the nodes that were drained or removed"
                .formatted(group, nodes));
      }
      String leader = Collections.min(nodes, Comparator.comparingInt(leaderCounts::count));
      leaderCounts.add(leader);
      groups.add(new GroupAssignment(new GroupId(group), nodes, leader, null, false));
    }
    return new GroupTable(nodesByGroup.keySet().last() + 1, groups);
  }
}

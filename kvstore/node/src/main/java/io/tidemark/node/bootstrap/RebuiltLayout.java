package io.tidemark.node.bootstrap;

import static io.tidemark.placement.metadata.GroupAssignment.REPLICA_COUNT;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeBasedTable;
import com.google.common.collect.TreeMultimap;
import io.tidemark.api.GroupId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.proto.LogEnd;
import io.tidemark.api.proto.NodeInventory;
import io.tidemark.api.proto.StoredReplica;
import io.tidemark.metadata.zookeeper.DocumentCodec;
import io.tidemark.placement.metadata.GroupAssignment;
import io.tidemark.placement.metadata.GroupTable;
import io.tidemark.placement.metadata.LossyOverride;
import io.tidemark.placement.metadata.LossyOverrides;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Derives a group table from the nodes' inventories. Pure. */
final class RebuiltLayout {
  private static final Comparator<LogEnd> LOG_ORDER =
      Comparator.comparingLong(LogEnd::getTerm).thenComparingLong(LogEnd::getIndex);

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

  /** Returns {@code known} plus the newer entries of the nodes' copies. */
  static LossyOverrides mergeOverrides(List<NodeInventory> inventories, LossyOverrides known) {
    return inventories.stream()
        .filter(node -> !node.getLossyOverrides().isEmpty())
        .map(
            node ->
                DocumentCodec.decodeDocument(
                    "lossy_overrides of " + node.getNode(),
                    node.getLossyOverrides().toByteArray(),
                    LossyOverrides.class))
        .reduce(known, LossyOverrides::withNewerEntries);
  }

  /** Assigns each group to the nodes that store it. */
  static GroupTable assignReplicas(List<NodeInventory> inventories, LossyOverrides overrides) {
    GroupTable table = assignLostReplicas(inventories, GroupTable.EMPTY, overrides);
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
  static GroupTable assignLostReplicas(
      List<NodeInventory> inventories, GroupTable known, LossyOverrides overrides) {
    TreeBasedTable<Integer, String, StoredReplica> replicas = TreeBasedTable.create();
    for (NodeInventory node : inventories) {
      node.getReplicasList()
          .forEach(replica -> replicas.put(replica.getGroup(), node.getNode(), replica));
    }
    known.groups().forEach(group -> replicas.rowKeySet().remove(group.group().value()));
    if (replicas.isEmpty()) {
      return GroupTable.EMPTY;
    }
    Multiset<String> leaderCounts = HashMultiset.create();
    List<GroupAssignment> groups = new ArrayList<>();
    for (int id : replicas.rowKeySet()) {
      var group = new GroupId(id);
      List<String> nodes = selectHolders(group, replicas.row(id), overrides);
      String leader = Collections.min(nodes, Comparator.comparingInt(leaderCounts::count));
      leaderCounts.add(leader);
      groups.add(new GroupAssignment(group, nodes, leader, null, false));
    }
    return new GroupTable(replicas.rowKeySet().last() + 1, groups);
  }

  /**
   * Omits each log that an override may have discarded, because it can have the highest term. Of
   * the others, the newest decides. An omitted node that this log names is added later.
   */
  private static List<String> selectHolders(
      GroupId group, Map<String, StoredReplica> replicasByNode, LossyOverrides overrides) {
    Optional<LossyOverride> override = overrides.findOverride(group);
    Map<String, StoredReplica> candidates = new TreeMap<>(replicasByNode);
    if (override.isPresent()) {
      candidates
          .entrySet()
          .removeIf(
              entry ->
                  override
                      .get()
                      .excludesReplica(entry.getKey(), entry.getValue().getOverrideNumber()));
      if (candidates.isEmpty()) {
        throw new InvalidInputException(
            ("group %s is stored only on %s, but an override continued it on %s; start those nodes"
                    + " or their replacements, or restore a backup into a new cluster")
                .formatted(group, replicasByNode.keySet(), override.get().survivors()));
      }
    }
    // An override before protocol version 3 left no record. Its excluded replicas have no number.
    if (candidates.values().stream().anyMatch(StoredReplica::hasOverrideNumber)) {
      List<String> survivors = override.map(LossyOverride::survivors).orElse(List.of());
      candidates
          .entrySet()
          .removeIf(
              entry ->
                  !entry.getValue().hasOverrideNumber() && !survivors.contains(entry.getKey()));
    } else if (candidates.size() > REPLICA_COUNT + 1) { // A membership change accounts for one.
      throw new InvalidInputException(
          ("group %s is stored on %s, none of which has run it under protocol version 3; stop the"
                  + " nodes that were replaced, drained or removed, and run 'node remove' for each")
              .formatted(group, candidates.keySet()));
    } else {
      checkLogsAgree(group, candidates);
      // The others are older. A discarded log must not return as a learner and be promoted.
      candidates.values().stream()
          .map(StoredReplica::getLogEnd)
          .max(LOG_ORDER)
          .filter(newest -> !Collections.disjoint(newest.getVotersList(), candidates.keySet()))
          .ifPresent(newest -> candidates.keySet().retainAll(newest.getVotersList()));
    }
    return List.copyOf(candidates.keySet());
  }

  /**
   * An override leaves the removed nodes out of its survivors' voters. A newer log on such a node
   * is either discarded, or that of a member which has joined since, and only an operator knows.
   */
  private static void checkLogsAgree(GroupId group, Map<String, StoredReplica> replicasByNode) {
    for (Map.Entry<String, StoredReplica> holder : replicasByNode.entrySet()) {
      LogEnd logEnd = holder.getValue().getLogEnd();
      Set<String> omittedNodes =
          Maps.filterEntries(
                  replicasByNode,
                  other ->
                      !logEnd.getVotersList().contains(other.getKey())
                          && (!other.getValue().hasLogEnd()
                              || LOG_ORDER.compare(other.getValue().getLogEnd(), logEnd) > 0))
              .keySet();
      if (logEnd.getVotersCount() > 0 && !omittedNodes.isEmpty()) {
        throw new InvalidInputException(
            ("the log of group %1$s on %2$s has the voters %3$s, but the logs on %4$s may be newer;"
                    + " if those nodes were removed with --force, stop them and run 'node remove'"
                    + " for each; otherwise stop %2$s, move its raft/group-%1$s out of its data"
                    + " directory, and start it")
                .formatted(group, holder.getKey(), logEnd.getVotersList(), omittedNodes));
      }
    }
  }
}

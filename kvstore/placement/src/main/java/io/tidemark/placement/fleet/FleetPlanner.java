package io.tidemark.placement.fleet;

import static io.tidemark.placement.metadata.GroupAssignment.REPLICA_COUNT;
import static java.util.Comparator.comparingInt;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.tidemark.metadata.topology.Member;
import io.tidemark.placement.metadata.GroupAssignment;
import io.tidemark.placement.metadata.GroupTable;
import io.tidemark.placement.metadata.ReplicaChange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Chooses the next change to the group table. It has no threads, clock or I/O.
 *
 * <p>Repairs come first. Balancing waits until no change is in progress, and touches only groups
 * whose replicas are all caught up.
 */
final class FleetPlanner {
  /** Each change copies a whole group from its leader. */
  private static final int MAX_CONCURRENT_CHANGES = 8;

  private final GroupTable table;
  private final FleetView view;
  private final int groupsPerNode;
  private final List<String> eligibleNodes;
  private final long bestIsolation;
  private final int minReplicaCount;
  private final Multiset<String> replicaCounts = HashMultiset.create();
  private final Multiset<String> leaderCounts = HashMultiset.create();

  private final Supplier<List<String>> candidateNodes = Suppliers.memoize(this::listCandidateNodes);

  private FleetPlanner(GroupTable table, FleetView view, int groupsPerNode) {
    this.table = table;
    this.view = view;
    this.groupsPerNode = groupsPerNode;
    eligibleNodes = view.listEligibleNodes();
    bestIsolation = view.scoreIsolation(eligibleNodes);
    for (GroupAssignment group : table.groups()) {
      replicaCounts.addAll(group.listTargetMembers());
      leaderCounts.add(group.preferredLeader());
    }
    minReplicaCount = eligibleNodes.stream().mapToInt(replicaCounts::count).min().orElse(0);
  }

  /** Returns {@code table} with at most one group changed or added. */
  static GroupTable planStep(GroupTable table, FleetView view, int groupsPerNode) {
    // The cluster is not initialized or has lost its table, or this leader has no reports yet.
    if (table.groups().isEmpty() || view.ledGroups().isEmpty()) {
      return table;
    }
    return new FleetPlanner(table, view, groupsPerNode).findStep().orElse(table);
  }

  private Optional<GroupTable> findStep() {
    long changeCount = table.groups().stream().filter(group -> group.change() != null).count();
    Optional<GroupTable> step = changeFirstGroup(this::reverseFailedChange);
    if (changeCount < MAX_CONCURRENT_CHANGES) {
      step = step.or(() -> changeFirstGroup(this::repairGroup));
    }
    if (changeCount == 0) {
      step = step.or(this::assignLeadership).or(() -> changeFirstGroup(this::balanceReplicas));
    }
    return step;
  }

  private Optional<GroupAssignment> reverseFailedChange(GroupAssignment group) {
    return Optional.ofNullable(group.change())
        .map(ReplicaChange::joiningNode)
        .filter(view::needsEvacuation)
        .map(_ -> group.reverseChange());
  }

  /** Adds a missing replica, or replaces one on a failed or draining node. */
  private Optional<GroupAssignment> repairGroup(GroupAssignment group) {
    if (group.change() != null || !view.ledGroups().containsKey(group.group())) {
      return Optional.empty();
    }
    if (group.replicas().size() < REPLICA_COUNT) {
      return chooseNode(group.replicas()).map(node -> group.beginChange(node, null));
    }
    // A failed replica goes before a draining one, which still adds to the group's safety.
    return group.replicas().stream()
        .filter(view::needsEvacuation)
        .min(Comparator.comparing(view.liveNodes()::contains))
        .flatMap(
            departing ->
                chooseNode(group.listReplicasWithout(departing))
                    .map(node -> group.beginChange(node, departing)));
  }

  /** Gives the node that leads the fewest groups one of a busier node, or else a new group. */
  private Optional<GroupTable> assignLeadership() {
    return eligibleNodes.stream()
        .min(comparingInt(leaderCounts::count))
        .flatMap(
            node ->
                table.groups().size() < groupsPerNode * eligibleNodes.size()
                    ? Optional.of(createGroup(node))
                    : changeFirstGroup(group -> reassignLeader(group, node)));
  }

  private GroupTable createGroup(String leader) {
    List<String> replicas = new ArrayList<>(List.of(leader));
    while (replicas.size() < Math.min(REPLICA_COUNT, eligibleNodes.size())) {
      replicas.add(chooseNode(replicas).orElseThrow());
    }
    GroupTable extended = table.withNewGroup(replicas, leader);
    return extended.withAssignment(extended.groups().getLast().withNeedsRegions(true));
  }

  private Optional<GroupAssignment> reassignLeader(GroupAssignment group, String node) {
    if (!isHealthy(group) || !isImbalanced(leaderCounts, group.preferredLeader(), node)) {
      return Optional.empty();
    }
    if (group.replicas().contains(node)) {
      return Optional.of(group.withPreferredLeader(node));
    }
    return group.replicas().stream()
        .filter(departing -> computeIsolationGain(group, departing, node) >= 0)
        .max(comparingInt(replicaCounts::count))
        .map(departing -> group.beginChange(node, departing).withPreferredLeader(node));
  }

  /** Moves a follower if that spreads the group wider, or evens the load and spreads it no less. */
  private Optional<GroupAssignment> balanceReplicas(GroupAssignment group) {
    if (!isHealthy(group) || isOptimal(group)) {
      return Optional.empty();
    }
    for (String departing : group.listReplicasWithout(group.preferredLeader())) {
      // The departing node is itself a candidate, so the best one never spreads the group less.
      String node = chooseNode(group.listReplicasWithout(departing)).orElseThrow();
      if (computeIsolationGain(group, departing, node) > 0
          || isImbalanced(replicaCounts, departing, node)) {
        return Optional.of(group.beginChange(node, departing));
      }
    }
    return Optional.empty();
  }

  /** Returns the best node to add to {@code replicas}: the most isolated, then the least loaded. */
  private Optional<String> chooseNode(List<String> replicas) {
    record Candidate(String node, long isolation, int replicaCount) {}
    return candidateNodes.get().stream()
        .filter(node -> !replicas.contains(node))
        .map(node -> new Candidate(node, scoreWith(replicas, node), replicaCounts.count(node)))
        .min(
            Comparator.comparingLong(Candidate::isolation)
                .reversed()
                .thenComparingInt(Candidate::replicaCount))
        .map(Candidate::node);
  }

  /**
   * Returns, in name order, the eligible nodes that {@link #chooseNode} can choose for any group:
   * in each zone the least loaded ones of a few hosts, more than one group can exclude.
   */
  private List<String> listCandidateNodes() {
    Map<String, Multiset<String>> hostsByZone = new HashMap<>();
    List<String> candidates = new ArrayList<>();
    for (String node : eligibleNodes.stream().sorted(comparingInt(replicaCounts::count)).toList()) {
      Member member = requireNonNull(view.nodes().get(node));
      Multiset<String> hosts =
          hostsByZone.computeIfAbsent(member.getZone(), _ -> HashMultiset.create());
      int hostCount = hosts.elementSet().size();
      int nodeCount = hosts.count(member.getHost());
      if (nodeCount == 0 ? hostCount <= REPLICA_COUNT : nodeCount <= REPLICA_COUNT) {
        hosts.add(member.getHost());
        candidates.add(node);
      }
    }
    candidates.sort(null);
    return candidates;
  }

  private long computeIsolationGain(GroupAssignment group, String departing, String joining) {
    return scoreWith(group.listReplicasWithout(departing), joining)
        - view.scoreIsolation(group.replicas());
  }

  private long scoreWith(List<String> replicas, String node) {
    return view.scoreIsolation(Stream.concat(replicas.stream(), Stream.of(node)).toList());
  }

  /** Saves scoring every node for every group, each second, in a balanced cluster. */
  private boolean isOptimal(GroupAssignment group) {
    return view.scoreIsolation(group.replicas()) == bestIsolation
        && group.replicas().stream()
            .allMatch(node -> replicaCounts.count(node) <= minReplicaCount + 1);
  }

  private boolean isHealthy(GroupAssignment group) {
    return group.replicas().stream()
        .allMatch(node -> view.isEligible(node) && view.isCaughtUp(group.group(), node));
  }

  private Optional<GroupTable> changeFirstGroup(
      Function<GroupAssignment, Optional<GroupAssignment>> rule) {
    return table.groups().stream()
        .flatMap(group -> rule.apply(group).stream())
        .findFirst()
        .map(table::withAssignment);
  }

  /** With a difference of one, a move would only swap the two nodes' roles. */
  private static boolean isImbalanced(Multiset<String> counts, String source, String target) {
    return counts.count(source) > counts.count(target) + 1;
  }
}

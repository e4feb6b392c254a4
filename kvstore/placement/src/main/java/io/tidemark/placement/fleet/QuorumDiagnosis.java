package io.tidemark.placement.fleet;

import static java.util.Comparator.comparingInt;
import static java.util.stream.Collectors.joining;

import io.tidemark.api.proto.GroupRoute;
import io.tidemark.api.proto.NodeAddress;
import io.tidemark.api.proto.PingNodeResponse;
import io.tidemark.api.proto.WaitingReplica;
import io.tidemark.placement.metadata.GroupAssignment;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Explains what one group needs for a quorum. It has no threads, clock or I/O.
 *
 * @param route the last report of the group's leader, if it has one
 * @param answers by name, the answer of each node that was asked, or empty if it gave none
 */
record QuorumDiagnosis(
    GroupAssignment group,
    Optional<GroupRoute> route,
    Map<String, Optional<PingNodeResponse>> answers) {

  /** Describes a group whose leader has not reported. It may well have one, and serve. */
  String describeMissingReport() {
    for (String node : group.replicas()) {
      Optional<String> leader =
          findAnswer(node).map(answer -> answer.getLeadersMap().get(group.group().value()));
      if (leader.isPresent()) {
        return "placement has no report from %s, which is the leader according to %s"
            .formatted(leader.get(), node);
      }
    }
    List<String> unreachableNodes =
        group.replicas().stream()
            .filter(node -> answers.containsKey(node) && findAnswer(node).isEmpty())
            .toList();
    return 2 * unreachableNodes.size() > group.replicas().size()
        ? "placement has no report, and cannot reach %s, which may be serving"
            .formatted(unreachableNodes)
        : describeMissingLeader();
  }

  /** Describes a group without a leader, and the nodes that it waits for. */
  private String describeMissingLeader() {
    Map<String, WaitingReplica> replicas = new TreeMap<>();
    group
        .replicas()
        .forEach(node -> findWaitingReplica(node).ifPresent(report -> replicas.put(node, report)));
    Stream<String> restarts =
        replicas.entrySet().stream()
            .filter(replica -> replica.getValue().getAwaitedMembersCount() > 0)
            .map(
                replica ->
                    "%s has restarted and waits for %s"
                        .formatted(replica.getKey(), replica.getValue().getAwaitedMembersList()));
    // A learner has not seen its demotion, so it reports more voters than there are.
    List<String> voters =
        replicas.values().stream()
            .<List<String>>map(WaitingReplica::getVotersList)
            .min(comparingInt(List::size))
            .orElse(group.replicas());
    return Stream.of(
            Stream.of("no leader among " + group.replicas()),
            describeMissingVoters(voters).stream(),
            describeStoppedReplicas().stream(),
            restarts)
        .flatMap(part -> part)
        .collect(joining("; "));
  }

  /** Returns the replicas that the group's leader does not count as voters. */
  List<String> listLearners() {
    return group.replicas().stream().filter(node -> !listVoters().contains(node)).toList();
  }

  /** Returns why the group would not serve without {@code node}. All its nodes must be asked. */
  Optional<String> findStopBlocker(String node) {
    if (route.isEmpty()) {
      return Optional.of(describeMissingReport());
    }
    List<String> remainingVoters =
        route.get().getCaughtUpMembersList().stream()
            .filter(voter -> !voter.equals(node))
            .filter(voter -> findAnswer(voter).isPresent() && findWaitingReplica(voter).isEmpty())
            .toList();
    return 2 * remainingVoters.size() > listVoters().size()
        ? Optional.empty()
        : Optional.of(
            "of its voters %s, only %s would be running and caught up"
                .formatted(listVoters(), remainingVoters));
  }

  private Optional<String> describeMissingVoters(List<String> voters) {
    List<String> unresponsiveVoters =
        voters.stream().filter(voter -> findAnswer(voter).isEmpty()).toList();
    return 2 * unresponsiveVoters.size() < voters.size()
        ? Optional.empty()
        : Optional.of(
            "a majority of its voters %s waits for %s".formatted(voters, unresponsiveVoters));
  }

  /** A damaged replica is rebuilt only while every other voter answers. */
  private Optional<String> describeStoppedReplicas() {
    List<String> nodes =
        group.replicas().stream()
            .filter(
                node ->
                    findAnswer(node)
                        .filter(
                            answer -> answer.getStoppedGroupsList().contains(group.group().value()))
                        .isPresent())
            .toList();
    return nodes.size() < 2
        ? nodes.stream().findAny().map("the replica on %s cannot start"::formatted)
        : Optional.of(
            "the replicas on %s cannot start and wait for an operator: repair one disk, or stop these nodes and run 'node remove --force' for each"
                .formatted(nodes));
  }

  private List<String> listVoters() {
    return route.stream()
        .flatMap(report -> report.getReplicasList().stream())
        .map(NodeAddress::getName)
        .toList();
  }

  private Optional<WaitingReplica> findWaitingReplica(String node) {
    return findAnswer(node)
        .map(answer -> answer.getWaitingReplicasMap().get(group.group().value()));
  }

  private Optional<PingNodeResponse> findAnswer(String node) {
    return answers.getOrDefault(node, Optional.empty());
  }
}

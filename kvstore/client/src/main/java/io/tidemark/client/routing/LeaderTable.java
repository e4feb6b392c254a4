package io.tidemark.client.routing;

import io.tidemark.api.GroupId;
import io.tidemark.api.proto.GroupRoute;
import io.tidemark.api.proto.NodeAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The replicas of each group, and the one that is presumed to lead it. Thread-safe. */
final class LeaderTable {
  private final Map<GroupId, GroupRoute> routesByGroup = new ConcurrentHashMap<>();

  Optional<NodeAddress> findLeader(GroupId group) {
    return Optional.ofNullable(routesByGroup.get(group)).map(GroupRoute::getLeader);
  }

  /**
   * Applies what placement reports. Placement learns of an election later than the replicas do, so
   * its leader replaces the presumed one only if its term is new.
   */
  void mergeRoute(GroupRoute reported) {
    routesByGroup.merge(
        new GroupId(reported.getGroup()),
        reported,
        (cached, _) ->
            reported.getTerm() != cached.getTerm()
                ? reported
                : selectLeader(reported, cached.getLeader().getName()).orElse(reported));
  }

  /**
   * Replaces the presumed leader, if that is still {@code failedNode}, with {@code leaderHint} or
   * else with the next replica that is not silent.
   */
  void replaceLeader(
      GroupId group,
      NodeAddress failedNode,
      Optional<String> leaderHint,
      Predicate<NodeAddress> isSilent) {
    routesByGroup.computeIfPresent(
        group,
        (_, route) ->
            route.getLeader().equals(failedNode)
                ? leaderHint
                    .flatMap(name -> selectLeader(route, name))
                    .orElseGet(() -> selectNextReplica(route, isSilent))
                : route);
  }

  private static Optional<GroupRoute> selectLeader(GroupRoute route, String nodeName) {
    return route.getReplicasList().stream()
        .filter(replica -> replica.getName().equals(nodeName))
        .findFirst()
        .map(replica -> route.toBuilder().setLeader(replica).build());
  }

  private static GroupRoute selectNextReplica(GroupRoute route, Predicate<NodeAddress> isSilent) {
    List<NodeAddress> replicas = route.getReplicasList();
    int index = replicas.indexOf(route.getLeader());
    List<NodeAddress> candidates =
        IntStream.rangeClosed(index + 1, index + replicas.size())
            .mapToObj(nextIndex -> replicas.get(nextIndex % replicas.size()))
            .toList();
    NodeAddress next =
        candidates.stream().filter(isSilent.negate()).findFirst().orElse(candidates.getFirst());
    return route.toBuilder().setLeader(next).build();
  }
}

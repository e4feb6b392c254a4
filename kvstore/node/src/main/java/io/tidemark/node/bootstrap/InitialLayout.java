package io.tidemark.node.bootstrap;

import static io.tidemark.placement.metadata.GroupAssignment.REPLICA_COUNT;
import static java.util.Comparator.comparingInt;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.metadata.topology.Member;
import io.tidemark.placement.metadata.GroupTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Decides where the replicas and regions of a new cluster go. */
final class InitialLayout {

  private InitialLayout() {}

  /**
   * Returns {@code groupCount} groups whose preferred leaders rotate through {@code nodes}. The
   * replicas of a group are in different zones and on different hosts where the labels allow.
   */
  static GroupTable assignReplicas(List<Member> nodes, int groupCount) {
    List<Member> ring = interleaveNodes(interleaveNodes(nodes, Member::getHost), Member::getZone);
    int replicaCount = Math.min(REPLICA_COUNT, ring.size());
    int followerQuota = Math.ceilDiv(groupCount * (replicaCount - 1), ring.size());
    Multiset<Member> followers = HashMultiset.create();
    GroupTable table = GroupTable.EMPTY;
    for (int index = 0; index < groupCount; index++) {
      List<Member> replicas = new ArrayList<>(List.of(ring.getFirst()));
      Comparator<Member> preference =
          Comparator.<Member>comparingLong(node -> countShared(replicas, node, Member::getZone))
              .thenComparingLong(node -> countShared(replicas, node, Member::getHost))
              .thenComparingInt(node -> Math.max(followers.count(node) + 1, followerQuota));
      while (replicas.size() < replicaCount) {
        // A tie goes to the nearest successor in the ring, which balances uniform clusters exactly.
        Member follower =
            ring.stream().filter(node -> !replicas.contains(node)).min(preference).orElseThrow();
        replicas.add(follower);
        followers.add(follower);
      }
      table =
          table.withNewGroup(replicas.stream().map(Member::name).toList(), ring.getFirst().name());
      Collections.rotate(ring, -1);
    }
    return table;
  }

  /**
   * Returns one group's share of the regions between the ascending {@code splitKeys}. Regions are
   * assigned round-robin, so that any contiguous hot range is spread over all groups.
   */
  static List<KeyRange> selectRegions(List<ByteString> splitKeys, int groupIndex, int groupCount) {
    List<KeyRange> regions = new ArrayList<>();
    for (int index = groupIndex; index <= splitKeys.size(); index += groupCount) {
      regions.add(
          new KeyRange(
              index == 0 ? Key.MINIMUM : Key.of(splitKeys.get(index - 1)),
              index == splitKeys.size() ? Key.MAXIMUM : Key.of(splitKeys.get(index))));
    }
    return regions;
  }

  /** Returns the first node of each failure domain, then the second of each, and so on. */
  private static List<Member> interleaveNodes(List<Member> nodes, Function<Member, String> domain) {
    Multiset<String> domainSizes = HashMultiset.create();
    Map<Member, Integer> ranks = new HashMap<>();
    nodes.forEach(node -> ranks.put(node, domainSizes.add(domain.apply(node), 1)));
    List<Member> interleaved = new ArrayList<>(nodes);
    interleaved.sort(
        comparingInt((Member node) -> ranks.getOrDefault(node, 0)).thenComparing(domain));
    return interleaved;
  }

  private static long countShared(
      List<Member> replicas, Member node, Function<Member, String> domain) {
    return replicas.stream().map(domain).filter(domain.apply(node)::equals).count();
  }
}

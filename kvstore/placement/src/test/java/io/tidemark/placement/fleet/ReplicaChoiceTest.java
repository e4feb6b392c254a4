package io.tidemark.placement.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.GroupId;
import io.tidemark.api.proto.GroupRoute;
import io.tidemark.metadata.topology.Member;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.placement.metadata.GroupTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** The planner scores only a few nodes, and must choose as if it had scored all. */
class ReplicaChoiceTest {
  @Test
  void addsTheMostIsolatedAndThenLeastLoadedNode() {
    for (int seed = 0; seed < 300; seed++) {
      var random = new Random(seed);
      Map<String, Member> nodes = generateNodes(random);
      List<String> names = new ArrayList<>(nodes.keySet());
      GroupTable generated = GroupTable.EMPTY;
      for (int index = 0; index < 20; index++) {
        Collections.shuffle(names, random);
        generated = generated.withNewGroup(names.subList(0, index == 0 ? 2 : 3), names.getFirst());
      }
      GroupTable table = generated;
      Map<GroupId, GroupRoute> ledGroups = Map.of(new GroupId(1), GroupRoute.getDefaultInstance());
      var view = new FleetView(nodes, nodes.keySet(), Set.of(), Set.of(), Set.of(), ledGroups);
      List<String> replicas = table.groups().getFirst().replicas();
      String expectedNode =
          nodes.keySet().stream()
              .filter(node -> !replicas.contains(node))
              .min(
                  Comparator.comparingLong(
                          (String node) ->
                              -view.scoreIsolation(List.of(replicas.get(0), replicas.get(1), node)))
                      .thenComparingInt(node -> table.listGroupsOn(node).size()))
              .orElseThrow();

      GroupTable planned = FleetPlanner.planStep(table, view, /* groupsPerNode= */ 1);

      assertThat(planned.groups().getFirst().replicas()).as("seed=%d", seed).endsWith(expectedNode);
    }
  }

  private static Map<String, Member> generateNodes(Random random) {
    int zoneCount = random.nextInt(1, 5);
    int hostCount = random.nextInt(1, 12);
    Map<String, Member> nodes = new TreeMap<>();
    for (int index = random.nextInt(4, 80); index > 0; index--) {
      String name = "node-" + index;
      Map<String, String> labels =
          Map.of(
              Member.ZONE_LABEL, "zone-" + random.nextInt(zoneCount),
              Member.HOST_LABEL, "host-" + random.nextInt(hostCount));
      nodes.put(name, new Member(name, MemberRole.NODE, name + ":1", labels));
    }
    return nodes;
  }
}

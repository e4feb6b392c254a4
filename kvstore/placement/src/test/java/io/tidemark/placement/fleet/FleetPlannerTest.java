package io.tidemark.placement.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.tidemark.api.GroupId;
import io.tidemark.api.proto.GroupRoute;
import io.tidemark.metadata.topology.Member;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.placement.metadata.GroupAssignment;
import io.tidemark.placement.metadata.GroupTable;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;

class FleetPlannerTest {
  private final Map<String, Member> nodes = new HashMap<>();
  private final Set<String> downNodes = new HashSet<>();
  private final Set<String> faultyDiskNodes = new HashSet<>();
  private final Set<String> failedNodes = new HashSet<>();
  private final Set<String> drainingNodes = new HashSet<>();
  private GroupTable table = GroupTable.EMPTY;

  @BeforeEach
  void createCluster() {
    List<String> names = List.of("a1", "b1", "c1");
    for (String name : names) {
      addNodes(name);
      table = table.withNewGroup(names, name);
    }
  }

  @Test
  void newNodesGetAGroupEachAndAnEvenShareOfReplicas() {
    addNodes("a2", "b2", "c2");

    runUntilSettled();

    assertThat(table.groups())
        .extracting(GroupAssignment::preferredLeader)
        .containsExactlyInAnyOrderElementsOf(nodes.keySet());
    assertThat(table.groups()).filteredOn(GroupAssignment::needsRegions).hasSize(3);
    assertThat(nodes.keySet()).allSatisfy(node -> assertThat(table.listGroupsOn(node)).hasSize(3));
    assertGroupsSpanZones(3);
  }

  @Test
  void replacesADownNodeOnlyAfterTheDelay() {
    addNodes("a2");
    runUntilSettled();
    downNodes.add("a1");
    assertThat(planStep()).isEqualTo(table);

    failedNodes.add("a1");
    runUntilSettled();

    assertThat(table.listGroupsOn("a1")).isEmpty();
    assertGroupsSpanZones(3);
  }

  @Test
  void liveNodeWithAFaultyDiskGetsNoReplica() {
    addNodes("a2");
    faultyDiskNodes.add("a2");
    assertThat(planStep()).isEqualTo(table);

    faultyDiskNodes.clear();
    runUntilSettled();

    assertThat(table.listGroupsOn("a2")).isNotEmpty();
  }

  @Test
  void replacementNodeTakesOverAGroupInsteadOfCreatingOne() {
    addNodes("a2");
    runUntilSettled();
    drainingNodes.add("a1");
    runUntilSettled();

    addNodes("a3");
    runUntilSettled();

    assertThat(table.groups())
        .extracting(GroupAssignment::preferredLeader)
        .containsExactlyInAnyOrder("a2", "a3", "b1", "c1");
  }

  @Test
  void keepsTheDepartingReplicaIfTheJoiningNodeFails() {
    addNodes("a2");
    drainingNodes.add("a1");
    table = planStep();
    assertThat(table.groups().getFirst().replicas()).containsExactly("a1", "b1", "c1", "a2");

    downNodes.add("a2");
    failedNodes.add("a2");
    table = planStep();

    assertThat(table.groups().getFirst().replicas()).contains("a2");
    assertThat(table.groups().getFirst().listTargetMembers()).containsExactly("a1", "b1", "c1");
  }

  @Test
  void leavesGroupsWithoutALeaderAlone() {
    addNodes("a2", "b2", "c2");
    table = table.withNewGroup(List.of("a2", "b2", "c2"), "a2");
    List<GroupAssignment> leaderlessGroups = table.groups().subList(0, 3);
    downNodes.addAll(Set.of("a1", "b1"));
    failedNodes.addAll(downNodes);

    runUntilSettled();

    assertThat(table.groups()).containsAll(leaderlessGroups);
  }

  @Test
  void createsNoGroupInAnEmptyTableWhileNodesStillLeadGroups() {
    assertThat(FleetPlanner.planStep(GroupTable.EMPTY, createView(), 1))
        .isEqualTo(GroupTable.EMPTY);
  }

  @Test
  void growsAGroupThatHasTooFewReplicas() {
    table = GroupTable.EMPTY.withNewGroup(List.of("a1"), "a1");

    runUntilSettled();

    assertGroupsSpanZones(3);
  }

  @RepeatedTest(50)
  void settlesAfterAnySequenceOfAdditionsAndDrains(RepetitionInfo repetition) {
    var random = new Random(repetition.getCurrentRepetition());
    for (int step = 2; step < 40; step++) {
      List<String> eligibleNodes = createView().listEligibleNodes();
      if (eligibleNodes.size() > 3 && random.nextInt(3) == 0) {
        drainingNodes.add(eligibleNodes.get(random.nextInt(eligibleNodes.size())));
      } else {
        addNodes("abcd".charAt(random.nextInt(4)) + Integer.toString(step));
      }

      runUntilSettled();

      assertThat(drainingNodes).allMatch(node -> table.listGroupsOn(node).isEmpty());
      assertGroupsSpanZones(Math.min(3, countZones(createView().listEligibleNodes())));
    }
  }

  /** The first letter of a name is the node's zone. */
  private void addNodes(String... names) {
    for (String name : names) {
      Map<String, String> labels = Map.of(Member.ZONE_LABEL, name.substring(0, 1));
      nodes.put(name, new Member(name, MemberRole.NODE, name + ":1", labels));
    }
  }

  private void runUntilSettled() {
    for (int stepCount = 0; !planStep().equals(table); stepCount++) {
      assertThat(stepCount).as("steps without settling").isLessThan(200);
      table = planStep();
      table.groups().forEach(group -> table = table.withAssignment(group.finishChange()));
    }
  }

  private GroupTable planStep() {
    return FleetPlanner.planStep(table, createView(), 1);
  }

  private FleetView createView() {
    Set<String> liveNodes = Sets.difference(nodes.keySet(), downNodes);
    Map<GroupId, GroupRoute> ledGroups = new HashMap<>();
    for (GroupAssignment group : table.groups()) {
      List<String> liveReplicas = group.replicas().stream().filter(liveNodes::contains).toList();
      if (liveReplicas.size() > group.replicas().size() / 2) {
        ledGroups.put(
            group.group(), GroupRoute.newBuilder().addAllCaughtUpMembers(liveReplicas).build());
      }
    }
    return new FleetView(nodes, liveNodes, faultyDiskNodes, failedNodes, drainingNodes, ledGroups);
  }

  private void assertGroupsSpanZones(long expectedZoneCount) {
    for (GroupAssignment group : table.groups()) {
      assertThat(group.replicas()).hasSize(3);
      assertThat(countZones(group.replicas())).as("%s", group).isEqualTo(expectedZoneCount);
    }
  }

  private static long countZones(List<String> names) {
    return names.stream().map(name -> name.charAt(0)).distinct().count();
  }
}

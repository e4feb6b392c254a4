package io.tidemark.placement.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.GroupId;
import io.tidemark.api.proto.GroupRoute;
import io.tidemark.placement.fleet.LoadPlanner.TransferLeader;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Runs the planner against a model in which group N has its replicas on nodes N to N + 2. */
class StarvationPlannerTest {
  private static final int NODE_COUNT = 12;

  private final StarvationPlanner planner = new StarvationPlanner();
  private final int[] leaders = IntStream.range(0, NODE_COUNT).toArray();
  private final int[] delaysMillis = IntStream.generate(() -> 1).limit(NODE_COUNT).toArray();
  private final Set<String> overloadedNodes = new HashSet<>();
  private double writesPerSecond = 1000;

  @Test
  void takesEveryGroupFromAStarvedNodeAndGivesItNone() {
    leaders[3] = 4;
    delaysMillis[4] = 20;
    delaysMillis[5] = 20;

    assertThat(runWindow()).isEmpty();
    assertThat(runWindow()).hasSize(3);

    assertThat(leaders).doesNotContain(4, 5);
    assertThat(overloadedNodes).containsExactlyInAnyOrder("4", "5");
    assertThat(runWindow()).isEmpty();
  }

  @Test
  void marksAStarvedNodeThatLeadsNoGroup() {
    leaders[4] = 5;
    delaysMillis[4] = 20;

    assertThat(runWindows(2)).isEmpty();
    assertThat(overloadedNodes).containsExactly("4");
  }

  @Test
  void ignoresADelayInOneWindow() {
    for (int round = 0; round < 10; round++) {
      delaysMillis[4] = round % 2 == 0 ? 500 : 1;
      assertThat(runWindow()).isEmpty();
    }
  }

  @Test
  void ignoresTheOutliersOfASaturatedCluster() {
    var random = new Random(1);
    for (int round = 0; round < 100; round++) {
      Arrays.setAll(delaysMillis, node -> node == 4 ? 500 : 5 + random.nextInt(50));
      assertThat(runWindow()).isEmpty();
    }
    assertThat(overloadedNodes).isEmpty();
  }

  @Test
  void ignoresAnIdleCluster() {
    writesPerSecond = 10;
    delaysMillis[4] = 20;

    assertThat(runWindows(5)).isEmpty();
    assertThat(overloadedNodes).isEmpty();
  }

  @Test
  void relievesOnlyTheSlowestQuarterOfTheNodes() {
    IntStream.of(0, 2, 4, 6, 8).forEach(node -> delaysMillis[node] = 20 + node);

    runWindows(5);

    assertThat(overloadedNodes).containsExactlyInAnyOrder("4", "6", "8");
  }

  private List<TransferLeader> runWindows(int windowCount) {
    return IntStream.range(0, windowCount).boxed().flatMap(_ -> runWindow().stream()).toList();
  }

  private List<TransferLeader> runWindow() {
    Map<GroupId, LoadWindow.Group> groups = new HashMap<>();
    Map<GroupId, GroupRoute> routes = new HashMap<>();
    Map<String, Duration> delays = new HashMap<>();
    for (int index = 0; index < NODE_COUNT; index++) {
      var id = new GroupId(index + 1);
      groups.put(
          id,
          new LoadWindow.Group(
              Integer.toString(leaders[index]), writesPerSecond, Duration.ZERO, List.of()));
      var route = GroupRoute.newBuilder();
      IntStream.range(index, index + 3)
          .forEach(node -> route.addCaughtUpMembers(Integer.toString(node % NODE_COUNT)));
      routes.put(id, route.build());
      delays.put(Integer.toString(index), Duration.ofMillis(delaysMillis[index]));
    }
    StarvationPlanner.Plan plan =
        planner.planRelief(
            new LoadWindow(groups, delays.keySet(), Set.copyOf(overloadedNodes), delays),
            new FleetView(Map.of(), delays.keySet(), Set.of(), Set.of(), Set.of(), routes));
    overloadedNodes.addAll(plan.starvedNodes());
    for (TransferLeader transfer : plan.transfers()) {
      leaders[transfer.group().value() - 1] = Integer.parseInt(transfer.successor());
    }
    return plan.transfers();
  }
}

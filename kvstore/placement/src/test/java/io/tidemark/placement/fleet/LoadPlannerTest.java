package io.tidemark.placement.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.RegionSet;
import io.tidemark.api.proto.GroupRoute;
import io.tidemark.placement.fleet.LoadPlanner.Action;
import io.tidemark.placement.fleet.LoadPlanner.MoveRange;
import io.tidemark.placement.fleet.LoadPlanner.TransferLeader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the planner against a model in which group N has its replicas on nodes N to N + 2. */
class LoadPlannerTest {
  private static final int GROUP_COUNT = 12;
  private static final int KEYS_PER_REGION = 100;
  private static final int KEY_COUNT = 10 * GROUP_COUNT * KEYS_PER_REGION;

  private final Random random = new Random(1);
  private final double[] keyRates = new double[KEY_COUNT];
  private final NavigableMap<Integer, Integer> groupsByStartKey = new TreeMap<>();
  private final int[] leaders = IntStream.range(0, GROUP_COUNT).toArray();
  private final int[] nodeLatenciesMillis = new int[GROUP_COUNT];
  private final Set<String> overloadedNodes = new HashSet<>();

  LoadPlannerTest() {
    for (int key = 0; key < KEY_COUNT; key += KEYS_PER_REGION) {
      groupsByStartKey.put(key, key / KEYS_PER_REGION % GROUP_COUNT);
    }
    Arrays.fill(keyRates, 1);
    Arrays.fill(nodeLatenciesMillis, 10);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void spreadsAHotRegionAndThenStops(long seed) {
    random.setSeed(seed);
    Arrays.fill(keyRates, 0, KEYS_PER_REGION, 72);

    assertThat(runRounds(3)).isNotEmpty().allMatch(MoveRange.class::isInstance);

    double meanRate = Arrays.stream(keyRates).sum() / GROUP_COUNT;
    assertThat(IntStream.range(0, GROUP_COUNT).mapToDouble(this::sumRates).max().orElseThrow())
        .isLessThan(1.5 * meanRate);
    assertThat(runRounds(20)).isEmpty();
  }

  @Test
  void leavesASingleHotKeyInItsGroup() {
    keyRates[50] = 7000;

    runRounds(10);

    assertThat(groupsByStartKey.floorEntry(50).getValue()).isZero();
  }

  @Test
  void ignoresWritesThatMoveThroughTheKeySpace() {
    List<LoadWindow> windows = new ArrayList<>();
    for (int index = 0; index < LoadPlanner.WINDOW_COUNT; index++) {
      Arrays.fill(keyRates, 1);
      Arrays.fill(keyRates, 30 * index, 30 * index + 30, 300);
      windows.add(measureWindow());
    }

    assertThat(planActions(windows)).isEmpty();
  }

  @Test
  void ignoresSkewAndLatencyInANearlyIdleCluster() {
    Arrays.fill(keyRates, 0);
    Arrays.fill(keyRates, 0, KEYS_PER_REGION, 15);
    nodeLatenciesMillis[0] = 500;

    assertThat(runRounds(5)).isEmpty();
  }

  @Test
  void movesTheLeadershipOffASlowNodeOnce() {
    nodeLatenciesMillis[3] = 40;

    assertThat(runRounds(10)).containsExactly(new TransferLeader(toGroupId(3), "3", "4", true));
  }

  @Test
  void nodeThatIsSlowFromTwoGroupsReturnsOneToTheNodeWithoutAny() {
    leaders[2] = 3;
    nodeLatenciesMillis[3] = 40;

    assertThat(runRounds(1)).containsExactly(new TransferLeader(toGroupId(2), "3", "2", false));
  }

  @Test
  void ignoresEquallySlowNodes() {
    Arrays.setAll(nodeLatenciesMillis, _ -> 400 + random.nextInt(200));

    assertThat(runRounds(5)).isEmpty();
  }

  @Test
  void ignoresALatencySpike() {
    LoadWindow normalWindow = measureWindow();
    nodeLatenciesMillis[3] = 400;

    assertThat(planActions(List.of(normalWindow, measureWindow(), measureWindow()))).isEmpty();
  }

  @Test
  void keepsAGroupWhoseFollowersAreSlowToo() {
    Arrays.fill(nodeLatenciesMillis, 3, 6, 40);

    runRounds(10);

    assertThat(leaders[3]).isEqualTo(3);
  }

  @Test
  void relievesAtMostAQuarterOfTheNodes() {
    IntStream.of(0, 2, 4, 6, 8).forEach(node -> nodeLatenciesMillis[node] = 40 + node);

    runRounds(10);

    assertThat(overloadedNodes).containsExactlyInAnyOrder("4", "6", "8");
  }

  private List<Action> runRounds(int roundCount) {
    List<Action> actions = new ArrayList<>();
    for (int round = 0; round < roundCount; round++) {
      List<Action> planned =
          planActions(
              Stream.generate(this::measureWindow).limit(LoadPlanner.WINDOW_COUNT).toList());
      planned.forEach(this::applyAction);
      actions.addAll(planned);
    }
    return actions;
  }

  private List<Action> planActions(List<LoadWindow> windows) {
    Map<GroupId, GroupRoute> routes = new HashMap<>();
    for (int group = 0; group < GROUP_COUNT; group++) {
      var route = GroupRoute.newBuilder();
      IntStream.range(group, group + 3)
          .forEach(node -> route.addCaughtUpMembers(Integer.toString(node % GROUP_COUNT)));
      routes.put(toGroupId(group), route.build());
    }
    var view = new FleetView(Map.of(), listNodes(), Set.of(), Set.of(), Set.of(), routes);
    return LoadPlanner.planActions(windows, view, this::listRegions);
  }

  private void applyAction(Action action) {
    switch (action) {
      case MoveRange move -> {
        int startKey = Ints.fromByteArray(move.range().startKey().getBytes());
        int endKey = Ints.fromByteArray(move.range().endKey().getBytes());
        assertThat(toGroupId(groupsByStartKey.floorEntry(startKey).getValue()))
            .isEqualTo(move.source());
        groupsByStartKey.put(endKey, groupsByStartKey.floorEntry(endKey).getValue());
        groupsByStartKey.put(startKey, move.target().value() - 1);
      }
      case TransferLeader transfer -> {
        leaders[transfer.group().value() - 1] = Integer.parseInt(transfer.successor());
        if (transfer.isOverloaded()) {
          overloadedNodes.add(transfer.leader());
        }
      }
    }
  }

  private LoadWindow measureWindow() {
    Map<GroupId, LoadWindow.Group> groups = new HashMap<>();
    for (int group = 0; group < GROUP_COUNT; group++) {
      NavigableMap<Double, Key> keysByRateSum = new TreeMap<>();
      double rateSum = 0;
      for (int key : listKeys(group).toArray()) {
        keysByRateSum.put(rateSum, toKey(key));
        rateSum += keyRates[key];
      }
      double rate = rateSum;
      groups.put(
          toGroupId(group),
          new LoadWindow.Group(
              Integer.toString(leaders[group]),
              rate,
              Duration.ofMillis(nodeLatenciesMillis[leaders[group]]),
              Stream.generate(() -> keysByRateSum.floorEntry(random.nextDouble() * rate).getValue())
                  .limit(64)
                  .toList()));
    }
    return new LoadWindow(groups, listNodes(), Set.copyOf(overloadedNodes), Map.of());
  }

  private RegionSet listRegions(GroupId id) {
    return RegionSet.copyOf(
        Maps.filterValues(groupsByStartKey, group -> toGroupId(group).equals(id)).keySet().stream()
            .filter(startKey -> startKey < KEY_COUNT)
            .map(startKey -> new KeyRange(toKey(startKey), toKey(findEndKey(startKey))))
            .toList());
  }

  private int findEndKey(int startKey) {
    return groupsByStartKey.tailMap(startKey + 1).keySet().stream().findFirst().orElse(KEY_COUNT);
  }

  private IntStream listKeys(int group) {
    return IntStream.range(0, KEY_COUNT)
        .filter(key -> groupsByStartKey.floorEntry(key).getValue() == group);
  }

  private double sumRates(int group) {
    return listKeys(group).mapToDouble(key -> keyRates[key]).sum();
  }

  private static Set<String> listNodes() {
    return Set.copyOf(IntStream.range(0, GROUP_COUNT).mapToObj(Integer::toString).toList());
  }

  private static GroupId toGroupId(int group) {
    return new GroupId(group + 1);
  }

  private static Key toKey(int key) {
    return Key.wrap(Ints.toByteArray(key));
  }
}

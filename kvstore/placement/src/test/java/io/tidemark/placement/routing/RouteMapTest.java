package io.tidemark.placement.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.RegionSet;
import io.tidemark.api.Route;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class RouteMapTest {
  private static final int KEY_COUNT = 16;
  private static final int GROUP_COUNT = 3;

  @Test
  void mapAndChangeStreamConvergeWhateverTheOrderOfReports() {
    for (int seed = 0; seed < 2000; seed++) {
      runScenario(seed);
    }
  }

  private static void runScenario(int seed) {
    var random = new Random(seed);
    var map = new RouteMap();
    List<Route> changes = new ArrayList<>();
    var groupsByStartKey = new TreeMap<Integer, Integer>();
    groupsByStartKey.put(0, 0);
    RegionSet[] reportsInFlight = {RegionSet.EMPTY, RegionSet.EMPTY, RegionSet.EMPTY};
    if (seed % 2 == 1) {
      map.addUnindexedGroup(new GroupId(0), listRegions(groupsByStartKey, 0));
      map.addUnindexedGroup(new GroupId(1), RegionSet.of(createRange(3, 9)));
    }
    for (int step = 0; step < 100; step++) {
      if (map.hasUnindexedGroups() && random.nextInt(50) == 0) {
        changes.addAll(map.indexNextGroup());
      }
      int key = random.nextInt(1, KEY_COUNT);
      int group = random.nextInt(GROUP_COUNT);
      switch (random.nextInt(6)) {
        case 0 -> groupsByStartKey.put(key, groupsByStartKey.floorEntry(key).getValue());
        case 1 -> groupsByStartKey.remove(key);
        case 2 -> groupsByStartKey.put(groupsByStartKey.floorKey(key), group);
        case 3 -> reportsInFlight[group] = listRegions(groupsByStartKey, group);
        case 4 -> changes.addAll(map.indexKey(createRange(key, key + 1).startKey()));
        default -> changes.addAll(applyReport(map, group, reportsInFlight[group]));
      }
    }
    for (int group = 0; group < GROUP_COUNT; group++) {
      changes.addAll(applyReport(map, group, listRegions(groupsByStartKey, group)));
    }

    List<Route> routes = map.streamRoutes(KeyRange.ALL).toList();
    for (int index = 1; index < routes.size(); index++) {
      Route previous = routes.get(index - 1);
      if (previous.range().endKey().equals(routes.get(index).range().startKey())) {
        assertThat(routes.get(index).group()).as("seed=%d", seed).isNotEqualTo(previous.group());
      }
    }
    for (int key = 0; key < KEY_COUNT; key++) {
      KeyRange range = createRange(key, key + 1);
      changes.addAll(map.indexKey(range.startKey()));
      var expectedGroup = new GroupId(groupsByStartKey.floorEntry(key).getValue());
      assertThat(map.streamRoutes(range).map(Route::group))
          .as("seed=%d, key=%d", seed, key)
          .containsExactly(expectedGroup);
      assertThat(changes.stream().filter(route -> route.range().encloses(range)).map(Route::group))
          .as("seed=%d, key=%d", seed, key)
          .endsWith(expectedGroup);
    }
  }

  private static List<Route> applyReport(RouteMap map, int group, RegionSet regions) {
    var id = new GroupId(group);
    return map.applyDifference(id, regions.diffFrom(map.getRegions(id)));
  }

  private static RegionSet listRegions(NavigableMap<Integer, Integer> groupsByStartKey, int group) {
    List<KeyRange> regions = new ArrayList<>();
    int endKey = KEY_COUNT;
    for (var region : groupsByStartKey.descendingMap().entrySet()) {
      if (region.getValue() == group) {
        regions.add(createRange(region.getKey(), endKey));
      }
      endKey = region.getKey();
    }
    return RegionSet.copyOf(regions);
  }

  private static KeyRange createRange(int startKey, int endKey) {
    return new KeyRange(
        Key.wrap(new byte[] {(byte) startKey}), Key.wrap(new byte[] {(byte) endKey}));
  }
}

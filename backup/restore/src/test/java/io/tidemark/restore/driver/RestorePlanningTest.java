package io.tidemark.restore.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Route;
import io.tidemark.restore.sort.KeyDistribution;
import io.tidemark.restore.sort.KeySample;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestorePlanningTest {
  private static final int SAMPLE_COUNT = 6000;
  private static final long SAMPLE_BYTES = 1 << 20;
  private static final KeyDistribution DISTRIBUTION =
      new KeyDistribution(
          IntStream.range(0, SAMPLE_COUNT)
              .mapToObj(index -> new KeySample(createKey(index), SAMPLE_BYTES))
              .toList());

  @ParameterizedTest
  @ValueSource(ints = {2, 7, 300})
  void spreadsOneRegionEvenlyWithOneMovePerGroup(int groupCount) {
    List<Route> moves =
        BalancePlanner.planMoves(
            createGroups(groupCount), createRoutes(1, groupCount), DISTRIBUTION);

    long meanBytes = DISTRIBUTION.getTotalBytes() / groupCount;
    assertThat(moves)
        .extracting(Route::group)
        .containsExactlyInAnyOrderElementsOf(createGroups(groupCount).subList(1, groupCount));
    assertThat(moves)
        .allSatisfy(
            move ->
                assertThat(DISTRIBUTION.estimateBytes(move.range()))
                    .isBetween(meanBytes - SAMPLE_BYTES, meanBytes + SAMPLE_BYTES));
    for (int index = 1; index < moves.size(); index++) {
      assertThat(moves.get(index).range().startKey())
          .isEqualTo(moves.get(index - 1).range().endKey());
    }
  }

  @Test
  void movesNothingIfBalancedOrSmall() {
    assertThat(BalancePlanner.planMoves(createGroups(4), createRoutes(600, 4), DISTRIBUTION))
        .isEmpty();
    var small =
        new KeyDistribution(
            List.of(new KeySample(createKey(1), 1000), new KeySample(createKey(2), 1000)));
    assertThat(BalancePlanner.planMoves(createGroups(4), createRoutes(1, 4), small)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4, 600})
  void slicesPartitionTheRoutesAndKeepTheirGroups(int regionCount) {
    List<Route> routes = createRoutes(regionCount, 4);

    List<Slice> slices = Slice.planSlices(routes, DISTRIBUTION, 64 * SAMPLE_BYTES);

    List<Route> parts = slices.stream().flatMap(slice -> slice.routes().stream()).toList();
    assertThat(new KeyRanges(Lists.transform(parts, Route::range))).isEqualTo(KeyRanges.ALL);
    assertThat(slices.stream().mapToLong(Slice::sizeBytes).sum())
        .isEqualTo(DISTRIBUTION.getTotalBytes());
    assertThat(slices)
        .allMatch(slice -> slice.sizeBytes() <= 64 * SAMPLE_BYTES)
        .hasSizeLessThan(110);
    assertThat(parts)
        .allMatch(
            part ->
                routes.stream()
                    .anyMatch(
                        route ->
                            route.group().equals(part.group())
                                && route.range().encloses(part.range())));
  }

  @Test
  void smallRoutesShareASliceOnlyWithinTheirGroup() {
    List<Route> routes = createRoutes(3000, 4);

    List<Slice> slices = Slice.planSlices(routes, DISTRIBUTION, 64 * SAMPLE_BYTES);

    assertThat(slices)
        .hasSizeLessThan(100)
        .allMatch(
            slice ->
                slice.routes().stream().allMatch(route -> route.group().equals(slice.mainGroup())));
    assertThat(
            slices.stream()
                .flatMap(slice -> slice.routes().stream())
                .sorted(Comparator.comparing(Route::range)))
        .isEqualTo(routes);
  }

  private static Key createKey(int index) {
    return Key.ofUtf8("%06d".formatted(index));
  }

  private static List<GroupId> createGroups(int groupCount) {
    return IntStream.range(0, groupCount).mapToObj(GroupId::new).toList();
  }

  private static List<Route> createRoutes(int regionCount, int groupCount) {
    int width = SAMPLE_COUNT / regionCount;
    return IntStream.range(0, regionCount)
        .mapToObj(
            index ->
                new Route(
                    new KeyRange(
                        index == 0 ? Key.MINIMUM : createKey(index * width),
                        index == regionCount - 1 ? Key.MAXIMUM : createKey((index + 1) * width)),
                    new GroupId(index % groupCount)))
        .toList();
  }

  @Test
  void dryRunNeedsDiskSpaceForTheReplicasOfEachNode() {
    var replicas = Map.of(new GroupId(1), List.of("a", "b"), new GroupId(2), List.of("a", "c"));

    TargetCluster.checkDiskSpace(replicas, 100, Map.of("a", 100L, "b", 50L, "idle", -1L));

    assertThatThrownBy(
            () -> TargetCluster.checkDiskSpace(replicas, 100, Map.of("a", 99L, "b", 50L)))
        .hasMessageContainingAll("node a: not enough disk space", "100 bytes", "99 bytes");
  }
}

package io.tidemark.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.RegionSet;
import io.tidemark.api.proto.GroupHeartbeat;
import io.tidemark.api.proto.ListRoutesResponse;
import io.tidemark.api.proto.NodeAddress;
import io.tidemark.api.proto.RouteVersion;
import io.tidemark.placement.routing.RoutingTable;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class HeartbeatProtocolTest {
  private static final NodeAddress NODE = NodeAddress.newBuilder().setName("node-1").build();

  private final HeartbeatEncoder encoder = new HeartbeatEncoder();
  private final RoutingTable table = createTable();

  @Test
  void splitIsSentAsADeltaAndChangesNoRoute() {
    reportGroup(createGroup(1, "ac", "ef", "gh"));
    RouteVersion version = table.listRoutes(KeyRange.ALL, 1, List.of()).getVersion();

    GroupHeartbeat delta = reportGroup(createGroup(1, "ab", "bc", "ef", "gh"));

    assertThat(delta.getRemovedRegionsCount()).isEqualTo(1);
    assertThat(delta.getAddedRegionsCount()).isEqualTo(2);
    assertThat(table.listRoutes(KeyRange.ALL, 1, List.of()).getVersion()).isEqualTo(version);
    assertThat(table.listGroupRoutes().getFirst().getRegionCount()).isEqualTo(4);
    assertThat(createTable().applyHeartbeat(NODE, delta)).as("on a new leader").isFalse();
  }

  @Test
  void recoversFromALostAcknowledgement() {
    reportGroup(createGroup(1, "ab"));
    assertThat(table.applyHeartbeat(NODE, encodeGroup(createGroup(1, "cd")))).isTrue();

    LedGroup latest = createGroup(1, "ef");
    assertThat(table.applyHeartbeat(NODE, encodeGroup(latest))).isFalse();
    encoder.acknowledgeGroups(List.of());
    reportGroup(latest);

    assertThat(table.getRegions(latest.group())).isEqualTo(latest.regions());
  }

  @Test
  void rejectsDelayedHeartbeatsAndDeposedLeaders() {
    GroupHeartbeat delayed = encodeGroup(createGroup(2, "ab"));
    reportGroup(createGroup(2, "cd"));

    assertThat(table.applyHeartbeat(NODE, delayed)).isFalse();
    assertThat(table.applyHeartbeat(NODE, encodeGroup(createGroup(1, "ab")))).isFalse();
  }

  @Test
  void listsWholeRoutesInPages() {
    reportGroup(createGroup(1, "ac", "ef", "gi", "xy"));

    ListRoutesResponse first = table.listRoutes(KeyRange.ofUtf8("b", "h"), 2, List.of());
    ListRoutesResponse second =
        table.listRoutes(
            KeyRange.ofUtf8(first.getNextStartKey().toStringUtf8(), "h"),
            2,
            List.of(Key.ofUtf8("b"), Key.ofUtf8("b2")));

    assertThat(second.getKeyRoutesList()).containsExactly(first.getRoutes(0));

    assertThat(formatRanges(first)).containsExactly("a..c", "e..f");
    assertThat(formatRanges(second)).containsExactly("g..i");
    assertThat(second.hasNextStartKey()).isFalse();
  }

  private GroupHeartbeat reportGroup(LedGroup group) {
    GroupHeartbeat heartbeat = encodeGroup(group);
    assertThat(table.applyHeartbeat(NODE, heartbeat)).isTrue();
    encoder.acknowledgeGroups(List.of(group));
    return heartbeat;
  }

  private GroupHeartbeat encodeGroup(LedGroup group) {
    return encoder.encodeHeartbeats(List.of(group)).getFirst();
  }

  private static RoutingTable createTable() {
    return new RoutingTable(1, _ -> Optional.empty(), Duration.ofSeconds(1), Ticker.systemTicker());
  }

  /** Each region is given as its one-character start and end keys. */
  private static LedGroup createGroup(long term, String... regions) {
    List<KeyRange> ranges =
        Arrays.stream(regions)
            .map(keys -> KeyRange.ofUtf8(keys.substring(0, 1), keys.substring(1)))
            .toList();
    return new LedGroup(new GroupId(1), term, List.of(), List.of(), RegionSet.copyOf(ranges));
  }

  private static List<String> formatRanges(ListRoutesResponse response) {
    return response.getRoutesList().stream()
        .map(route -> KeyRange.fromMessage(route.getRange()).toString())
        .toList();
  }
}

package io.tidemark.node.bootstrap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.KeyRange;
import io.tidemark.metadata.topology.Member;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.placement.metadata.BootstrapState;
import io.tidemark.placement.metadata.GroupAssignment;
import io.tidemark.placement.metadata.GroupTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InitialLayoutTest {
  @ParameterizedTest
  @CsvSource({"3, 1, 1", "9, 1, 1", "300, 50, 1", "12, 6, 3", "300, 60, 3", "8, 4, 2", "7, 3, 3"})
  void spreadsReplicasOverHostsAndZones(int nodeCount, int hostCount, int zoneCount) {
    Map<String, Member> nodes =
        Maps.uniqueIndex(createNodes(nodeCount, hostCount, zoneCount), Member::name);

    GroupTable table = InitialLayout.assignReplicas(List.copyOf(nodes.values()), nodeCount);

    assertThat(table.groups())
        .extracting(GroupAssignment::preferredLeader)
        .containsExactlyInAnyOrderElementsOf(nodes.keySet());
    for (GroupAssignment group : table.groups()) {
      List<Member> replicas = group.replicas().stream().map(nodes::get).toList();
      assertThat(replicas).hasSize(3);
      assertThat(countLabels(replicas, Member.HOST_LABEL)).isEqualTo(Math.min(3, hostCount));
      assertThat(countLabels(replicas, Member.ZONE_LABEL)).isEqualTo(Math.min(3, zoneCount));
    }
    if (nodeCount % hostCount == 0) {
      assertThat(nodes.keySet())
          .allSatisfy(node -> assertThat(table.listGroupsOn(node)).hasSize(3));
    }
  }

  @Test
  void usesEveryNodeOfSmallerCluster() {
    GroupTable table = InitialLayout.assignReplicas(createNodes(2, 1, 1), 2);

    assertThat(table.groups())
        .extracting(GroupAssignment::replicas)
        .containsExactly(List.of("node-0", "node-1"), List.of("node-1", "node-0"));
  }

  @Test
  void assignsRegionsRoundRobin() {
    List<ByteString> splitKeys = Stream.of("b", "c").map(ByteString::copyFromUtf8).toList();

    assertThat(InitialLayout.selectRegions(splitKeys, 0, 2))
        .containsExactly(KeyRange.ofUtf8("", "b"), KeyRange.ofUtf8("c", ""));
    assertThat(InitialLayout.selectRegions(splitKeys, 1, 2))
        .containsExactly(KeyRange.ofUtf8("b", "c"));
    assertThat(InitialLayout.selectRegions(List.of(), 0, 2)).containsExactly(KeyRange.ALL);
    assertThat(InitialLayout.selectRegions(List.of(), 1, 2)).isEmpty();
  }

  @Test
  void refusesAnotherLayoutUntilInitializationCompletes() {
    BootstrapState started = BootstrapState.NOT_STARTED.pinLayout("first");

    assertThat(started.pinLayout("first")).isEqualTo(started);
    assertThatThrownBy(() -> started.pinLayout("second")).isInstanceOf(InvalidInputException.class);
    assertThat(started.markComplete().pinLayout("second")).isEqualTo(started.markComplete());
  }

  private static long countLabels(List<Member> nodes, String label) {
    return nodes.stream().map(node -> node.labels().get(label)).distinct().count();
  }

  /** Consecutive nodes share a host, and consecutive hosts share a zone. */
  private static List<Member> createNodes(int nodeCount, int hostCount, int zoneCount) {
    List<Member> nodes = new ArrayList<>();
    for (int index = 0; index < nodeCount; index++) {
      int host = index * hostCount / nodeCount;
      int zone = host * zoneCount / hostCount;
      var labels = Map.of(Member.HOST_LABEL, "host-" + host, Member.ZONE_LABEL, "zone-" + zone);
      nodes.add(new Member("node-" + index, MemberRole.NODE, "127.0.0.1:1", labels));
    }
    return nodes;
  }
}

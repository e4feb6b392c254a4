package io.tidemark.node.group;

import static io.tidemark.node.InProcessCluster.NODE_NAMES;
import static io.tidemark.node.InProcessCluster.createValues;
import static io.tidemark.node.InProcessCluster.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.GroupId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.proto.DescribeGroupResponse;
import io.tidemark.node.InProcessCluster;
import io.tidemark.placement.metadata.GroupAssignment;
import io.tidemark.placement.metadata.ReplicaChange;
import io.tidemark.placement.metadata.StoreMetadata;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StaleGroupTableTest {
  private static final GroupId GROUP = new GroupId(1);

  @RegisterExtension static final InProcessCluster cluster = new InProcessCluster(Map.of());

  @Test
  void tableAloneDeletesNoReplica() {
    var values = createValues("a/", 10, 10);
    cluster.putValues(values);
    var groupTable = StoreMetadata.of(cluster.getMetadata()).getGroupTable();
    GroupAssignment current = groupTable.readValue().findGroup(GROUP).orElseThrow();
    // Placement leaves a group alone while it has a change in progress.
    var change = new ReplicaChange(null, null, Set.of(), null);
    var stale = new GroupAssignment(GROUP, List.of("node-7", "node-8"), "node-7", change, false);

    groupTable.updateValue(table -> table.withAssignment(stale));

    waitUpToTimeout()
        .during(Duration.ofSeconds(3))
        .until(
            () ->
                cluster.listNodes().stream()
                    .allMatch(node -> node.getGroups().findGroup(GROUP).isEmpty()));
    assertThat(NODE_NAMES)
        .allMatch(name -> Files.exists(cluster.getDataDirectory(name).resolve("raft/group-1")));
    groupTable.updateValue(table -> table.withAssignment(current));
    assertThat(cluster.scanPrefix("a/")).isEqualTo(values);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void joiningNodeKeepsItsFilesOnlyIfTheyHaveAnOverrideNumber(boolean hasNumber)
      throws IOException {
    var group = new GroupId(2);
    Path directory = cluster.getDataDirectory("node-3");
    Path numberFile = directory.resolve("override-group-2");
    waitUpToTimeout().until(() -> Files.exists(numberFile));
    cluster.stopNode("node-3");
    Path marker = Files.createTempFile(directory.resolve("raft/group-2"), "marker", "");
    if (!hasNumber) {
      Files.delete(numberFile);
    }
    // The other nodes stop their replicas, so no leader ends the change before node-3 starts.
    var groupTable = StoreMetadata.of(cluster.getMetadata()).getGroupTable();
    GroupAssignment current = groupTable.readValue().findGroup(group).orElseThrow();
    var change = new ReplicaChange("node-3", null, Set.of(), null);
    var joining = new GroupAssignment(group, List.of("node-3", "node-7"), "node-7", change, false);
    groupTable.updateValue(table -> table.withAssignment(joining));

    cluster.startNode("node-3");
    HostedGroups groups = cluster.getNode("node-3").getGroups();
    waitUpToTimeout().until(() -> groups.findGroup(group).isPresent());

    assertThat(Files.exists(marker)).isEqualTo(hasNumber);
    cluster.stopNode("node-3"); // An empty replica polls only the nodes of the table at its start.
    groupTable.updateValue(table -> table.withAssignment(current));
    cluster.startNode("node-3");
    waitUpToTimeout()
        .until(
            () ->
                cluster.awaitLeaderReplica(group).getReplica().listCaughtUpMembers().size()
                    == NODE_NAMES.size());
  }

  @Test
  void nodeRefusesReplicasOfAnotherInitialization() throws IOException {
    Path file = cluster.getDataDirectory("node-1").resolve("initialization-id");
    String id = Files.readString(file);
    cluster.stopNode("node-1");
    Files.writeString(file, "earlier");

    assertThatThrownBy(() -> cluster.startNode("node-1"))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("replicas from initialization earlier");

    Files.writeString(file, id);
    cluster.startNode("node-1");
  }

  @Test
  void onlyTheRealGroupProvesARemoval() {
    var emptyGroup = DescribeGroupResponse.newBuilder().addAllReplicas(List.of("b", "c", "d"));

    assertThat(RemovalCheck.provesRemoval(emptyGroup.build(), "a", List.of("a", "b", "c")))
        .isTrue();
    assertThat(RemovalCheck.provesRemoval(emptyGroup.build(), "a", List.of("a", "x", "y")))
        .isFalse();
    DescribeGroupResponse group = emptyGroup.setRegionCount(1).build();
    assertThat(RemovalCheck.provesRemoval(group, "a", List.of())).isTrue();
    var emptiedGroup = group.toBuilder().setRegionCount(0).setFirstActiveMoveSequence(1).build();
    assertThat(RemovalCheck.provesRemoval(emptiedGroup, "a", List.of())).isTrue();
    assertThat(RemovalCheck.provesRemoval(group, "b", List.of())).isFalse();
  }
}

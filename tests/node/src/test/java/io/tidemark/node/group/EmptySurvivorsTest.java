package io.tidemark.node.group;

import static io.tidemark.node.InProcessCluster.NODE_NAMES;
import static io.tidemark.node.InProcessCluster.createValues;
import static io.tidemark.node.InProcessCluster.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.GroupId;
import io.tidemark.client.admin.FleetAdmin;
import io.tidemark.node.InProcessCluster;
import io.tidemark.placement.metadata.GroupAssignment;
import io.tidemark.placement.metadata.GroupTable;
import io.tidemark.placement.metadata.LossEvidence;
import io.tidemark.placement.metadata.StoreMetadata;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Both survivors of an override have lost their replicas, and no record shows that. */
class EmptySurvivorsTest {
  private static final GroupId GROUP = new GroupId(1);
  private static final List<String> SURVIVORS = NODE_NAMES.subList(0, 2);

  @RegisterExtension static final InProcessCluster cluster = new InProcessCluster(Map.of());

  @AutoClose private final FleetAdmin fleet = new FleetAdmin(cluster.getConfig());

  @Test
  void emptySurvivorsElectALeaderOnlyAfterALossyOverride() throws IOException {
    cluster.putValues(createValues("a/", 10, 10));
    StoreMetadata metadata = StoreMetadata.of(cluster.getMetadata());
    for (String name : NODE_NAMES) {
      metadata.getShutdownRecords().consumeRecords(name); // The stop then leaves no record.
      cluster.stopNode(name);
    }
    NODE_NAMES.forEach(metadata::deleteReplicaProgress);
    for (String name : SURVIVORS) {
      FileUtils.deleteDirectory(cluster.getDataDirectory(name).resolve("raft/group-1").toFile());
      cluster.startNode(name);
    }
    waitUpToTimeout()
        .until(() -> SURVIVORS.stream().allMatch(name -> getGroups(name).listGroups().size() == 3));

    fleet.removeNode("node-3", /* isForced= */ true);

    waitUpToTimeout().until(() -> hasLeader(GROUP));
    assertThat(metadata.getLossyOverrides().readValue().findOverride(GROUP)).isPresent();

    // The survivors of this group start after the removal, and so never wait for the lost node.
    var lateGroup =
        new GroupAssignment(new GroupId(4), NODE_NAMES, "node-1", null, /* needsRegions= */ false)
            .markLost("node-3", new LossEvidence(1, /* hasIntactDisks= */ false));
    metadata
        .getGroupTable()
        .updateValue(table -> table.withMissingGroups(new GroupTable(5, List.of(lateGroup))));
    waitUpToTimeout()
        .failFast(() -> hasLeader(lateGroup.group()))
        .during(Duration.ofSeconds(3))
        .until(
            () ->
                SURVIVORS.stream()
                    .allMatch(name -> getGroups(name).findGroup(lateGroup.group()).isPresent()));
  }

  private static boolean hasLeader(GroupId group) {
    return SURVIVORS.stream()
        .flatMap(name -> getGroups(name).findGroup(group).stream())
        .anyMatch(hosted -> hosted.getReplica().isLeader());
  }

  private static HostedGroups getGroups(String node) {
    return cluster.getNode(node).getGroups();
  }
}

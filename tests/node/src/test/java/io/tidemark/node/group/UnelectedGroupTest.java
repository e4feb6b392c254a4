package io.tidemark.node.group;

import static io.tidemark.node.InProcessCluster.TIMEOUT;
import static io.tidemark.node.InProcessCluster.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.GroupId;
import io.tidemark.client.admin.FleetAdmin;
import io.tidemark.metadata.task.TaskRegistry;
import io.tidemark.metadata.topology.Member;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.node.InProcessCluster;
import io.tidemark.placement.metadata.GroupAssignment;
import io.tidemark.placement.metadata.GroupTable;
import io.tidemark.placement.metadata.StoreMetadata;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class UnelectedGroupTest {
  @RegisterExtension static final InProcessCluster cluster = new InProcessCluster(Map.of());

  @AutoClose private final FleetAdmin fleet = new FleetAdmin(cluster.getConfig());

  @Test
  void drainsANodeThatDiedBeforeItsNewGroupElectedALeaderAndKeepsTheTask() {
    var task = cluster.registerTask();
    String address = cluster.getConfig().placementAddresses().getFirst();
    var deadNode = new Member("node-4", MemberRole.NODE, address, Map.of());
    cluster.getMetadata().getMembership().registerMember(deadNode).close();
    StoreMetadata.of(cluster.getMetadata())
        .getGroupTable()
        .updateValue(UnelectedGroupTest::addUnelectedGroup);

    waitUpToTimeout().ignoreExceptions().untilAsserted(() -> fleet.startDrain("node-4"));
    fleet.waitUntilDrained("node-4", TIMEOUT);

    cluster.awaitLeader(new GroupId(4));
    assertThat(
            TaskRegistry.of(cluster.getMetadata()).readState().findTask(task.spec().incarnation()))
        .contains(task);
  }

  private static GroupTable addUnelectedGroup(GroupTable table) {
    var group =
        new GroupAssignment(
            new GroupId(4),
            List.of("node-4", "node-1", "node-2"),
            "node-4",
            null,
            /* needsRegions= */ true);
    return table.withMissingGroups(new GroupTable(5, List.of(group)));
  }
}

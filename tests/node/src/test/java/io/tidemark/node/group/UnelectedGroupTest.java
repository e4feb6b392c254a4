package io.tidemark.node.group;

import static io.tidemark.node.InProcessCluster.TIMEOUT;
import static io.tidemark.node.InProcessCluster.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.GroupId;
import io.tidemark.client.admin.FleetAdmin;
import io.tidemark.metadata.topology.Member;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.node.InProcessCluster;
import io.tidemark.placement.metadata.GroupAssignment;
import io.tidemark.placement.metadata.GroupTable;
import io.tidemark.placement.metadata.StoreMetadata;
import io.tidemark.registry.task.TaskRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class UnelectedGroupTest {
  @RegisterExtension static final InProcessCluster cluster = new InProcessCluster(Map.of());

  @AutoClose private final FleetAdmin fleet = new FleetAdmin(cluster.getConfig());

  @Test
  @Order(1)
  void drainsANodeThatDiedBeforeItsNewGroupElectedALeaderAndKeepsTheTask() {
    var task = cluster.registerTask();
    String address = cluster.getConfig().placementAddresses().getFirst();
    var deadNode = new Member("node-4", MemberRole.NODE, address, Map.of());
    cluster.getMetadata().getMembership().registerMember(deadNode).close();
    StoreMetadata.of(cluster.getMetadata())
        .getGroupTable()
        .updateValue(table -> addUnelectedGroup(table, 4, "node-4"));

    waitUpToTimeout().ignoreExceptions().untilAsserted(() -> fleet.startDrain("node-4"));
    fleet.waitUntilDrained("node-4", TIMEOUT);

    cluster.awaitLeader(new GroupId(4));
    assertThat(
            TaskRegistry.of(cluster.getMetadata()).readState().findTask(task.spec().incarnation()))
        .contains(task);
  }

  @Test
  @Order(2) // Its group never gets a leader.
  void drainDeclaresNoRunningMemberOfANewGroupLost() {
    Document<GroupTable> groupTable = StoreMetadata.of(cluster.getMetadata()).getGroupTable();
    // It has a session, and like a node that is still starting, it has not answered the group yet.
    String address = cluster.getConfig().placementAddresses().getFirst();
    var runningNode = new Member("node-5", MemberRole.NODE, address, Map.of());
    try (var _ = cluster.getMetadata().getMembership().registerMember(runningNode)) {
      groupTable.updateValue(table -> addUnelectedGroup(table, 9, "node-5"));
      Callable<Boolean> isMember =
          () ->
              groupTable
                  .readValue()
                  .findGroup(new GroupId(9))
                  .orElseThrow()
                  .replicas()
                  .contains("node-5");

      waitUpToTimeout().ignoreExceptions().untilAsserted(() -> fleet.startDrain("node-5"));

      waitUpToTimeout()
          .failFast(() -> !isMember.call())
          .during(Duration.ofSeconds(4))
          .until(isMember);
    }
  }

  private static GroupTable addUnelectedGroup(GroupTable table, int id, String node) {
    var group =
        new GroupAssignment(
            new GroupId(id),
            List.of(node, "node-1", "node-2"),
            node,
            null,
            /* needsRegions= */ true);
    return table.withMissingGroups(new GroupTable(id + 1, List.of(group)));
  }
}

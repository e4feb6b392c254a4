package io.tidemark.node.group;

import static io.tidemark.node.InProcessCluster.GROUPS;
import static io.tidemark.node.InProcessCluster.NODE_NAMES;
import static io.tidemark.node.InProcessCluster.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.metadata.topology.Member;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.node.InProcessCluster;
import io.tidemark.placement.metadata.GroupTable;
import io.tidemark.placement.metadata.StoreMetadata;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class GroupIdReuseTest {
  private static final int FORGOTTEN_GROUP_ID = 6;

  @RegisterExtension static final InProcessCluster cluster = new InProcessCluster(Map.of());

  private final Document<GroupTable> groupTable =
      StoreMetadata.of(cluster.getMetadata()).getGroupTable();

  @Test
  void newGroupWaitsForEveryLiveNodeAndSkipsTheIdsThatTheTableHasForgotten() throws IOException {
    groupTable.updateValue(table -> table.withUsedId(FORGOTTEN_GROUP_ID));
    for (String name : NODE_NAMES) {
      cluster.stopNode(name);
      cluster.startNode(name);
      waitUpToTimeout()
          .until(() -> cluster.getNode(name).getGroups().listGroups().size() == GROUPS.size());
    }
    for (String name : NODE_NAMES) {
      cluster.stopNode(name);
    }
    groupTable.updateValue(table -> new GroupTable(GROUPS.size() + 1, table.groups()));
    for (String name : NODE_NAMES) {
      cluster.startNode(name);
    }
    GROUPS.forEach(cluster::awaitLeader);

    // The placement server has no node service, like a node that has just registered.
    String address = cluster.getConfig().placementAddresses().getFirst();
    var startingNode = new Member("node-4", MemberRole.NODE, address, Map.of());
    try (var _ = cluster.getMetadata().getMembership().registerMember(startingNode)) {
      waitUpToTimeout()
          .failFast(() -> groupTable.readValue().groups().size() > GROUPS.size())
          .during(Duration.ofSeconds(3))
          .until(() -> groupTable.readValue().groups().size() == GROUPS.size());
    }

    cluster.startNode("node-4");
    try {
      waitUpToTimeout().until(() -> groupTable.readValue().groups().size() > GROUPS.size());
      assertThat(groupTable.readValue().groups().getLast().group().value())
          .isEqualTo(FORGOTTEN_GROUP_ID + 1);
    } finally {
      cluster.stopNode("node-4");
    }
  }
}

package io.tidemark.node.group;

import static io.tidemark.node.InProcessCluster.GROUPS;
import static io.tidemark.node.InProcessCluster.NODE_NAMES;
import static io.tidemark.node.InProcessCluster.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.client.admin.FleetAdmin;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.RepairRegions;
import io.tidemark.metadata.topology.Member;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.node.InProcessCluster;
import io.tidemark.placement.metadata.BootstrapState;
import io.tidemark.placement.metadata.GroupAssignment;
import io.tidemark.placement.metadata.GroupTable;
import io.tidemark.placement.metadata.StoreMetadata;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Group 4 has yet to elect a leader, and to receive the prefix z from the initialization. */
class OverrideDuringInitializationTest {
  private static final GroupId GROUP = new GroupId(4);

  @RegisterExtension static final InProcessCluster cluster = new InProcessCluster(Map.of());

  @AutoClose private final FleetAdmin fleet = new FleetAdmin(cluster.getConfig());

  @Test
  void removalBeforeTheFirstElectionIsNotLossyAndNoRepairCreatesAnInitialRegion() {
    Key key = Key.ofUtf8("z");
    var erasure = RepairRegions.newBuilder().addStaleRanges(KeyRange.ofPrefix(key).toMessage());
    cluster
        .awaitLeaderReplica(GROUPS.getLast())
        .executeRepairCommand(Command.newBuilder().setRepairRegions(erasure));
    BootstrapState.openDocument(cluster.getMetadata())
        .updateValue(_ -> new BootstrapState("digest", /* complete= */ false));
    String address = cluster.getConfig().placementAddresses().getFirst();
    var deadNode = new Member("node-4", MemberRole.NODE, address, Map.of());
    cluster.getMetadata().getMembership().registerMember(deadNode).close();
    var assignment =
        new GroupAssignment(
            GROUP,
            List.of("node-1", "node-2", "node-4"),
            "node-1",
            null,
            /* needsRegions= */ false);
    StoreMetadata metadata = StoreMetadata.of(cluster.getMetadata());
    metadata
        .getGroupTable()
        .updateValue(table -> table.withMissingGroups(new GroupTable(5, List.of(assignment))));

    waitUpToTimeout()
        .ignoreExceptions()
        .untilAsserted(() -> fleet.removeNode("node-4", /* isForced= */ true));
    cluster.awaitLeader(GROUP);
    assertThat(metadata.getLossyOverrides().readValue().overrides()).isEmpty();

    metadata.getLossyOverrides().updateValue(current -> current.withOverride(GROUP, NODE_NAMES, 1));
    waitUpToTimeout()
        .until(() -> metadata.getLossyOverrides().readValue().listUnrepairedGroups().isEmpty());
    assertThat(cluster.awaitLeaderReplica(GROUP).getAppliedRegions().containsKey(key)).isFalse();
  }
}

package io.tidemark.node.group;

import static io.tidemark.node.InProcessCluster.TIMEOUT;
import static io.tidemark.node.InProcessCluster.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.GroupId;
import io.tidemark.client.admin.FleetAdmin;
import io.tidemark.node.InProcessCluster;
import io.tidemark.placement.metadata.StoreMetadata;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ErasedReplicaOverrideTest {
  private static final GroupId GROUP = new GroupId(2);

  @RegisterExtension static final InProcessCluster cluster = new InProcessCluster(Map.of());

  @AutoClose private final FleetAdmin fleet = new FleetAdmin(cluster.getConfig());

  @Test
  void skipsAGroupWhoseErasedReplicaHasTheTermOfItsShutdownRecord() throws IOException {
    for (String name : List.of("node-1", "node-2")) {
      cluster.stopNode(name);
      fleet.removeNode(name, /* isForced= */ true);
      fleet.waitUntilSettled(TIMEOUT);
    }
    cluster.stopNode("node-3");
    FileUtils.deleteDirectory(
        cluster.getDataDirectory("node-3").resolve("raft/group-" + GROUP).toFile());
    cluster.startNode("node-3");
    HostedGroups groups = cluster.getNode("node-3").getGroups();
    waitUpToTimeout().ignoreExceptions().until(() -> groups.getGroup(GROUP).getReplica().hasTerm());

    waitUpToTimeout().ignoreExceptions().untilAsserted(() -> fleet.overrideGroup(GROUP));

    var overrides = StoreMetadata.of(cluster.getMetadata()).getLossyOverrides();
    overrides.updateValue(current -> current.withOverride(new GroupId(1), List.of("node-3"), 1));
    waitUpToTimeout().until(() -> overrides.readValue().listUnrepairedGroups().isEmpty());
    assertThat(overrides.readValue().listSkippedGroups()).containsExactly(GROUP);
  }
}

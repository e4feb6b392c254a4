package io.tidemark.node.group;

import static io.tidemark.node.InProcessCluster.TIMEOUT;
import static io.tidemark.node.InProcessCluster.createValues;
import static io.tidemark.node.InProcessCluster.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.client.admin.FleetAdmin;
import io.tidemark.node.InProcessCluster;
import io.tidemark.placement.metadata.ReplicaProgress;
import io.tidemark.placement.metadata.StoreMetadata;
import io.tidemark.registry.task.TaskRegistry;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class OnlyReplicaOverrideTest {
  private static final GroupId GROUP = new GroupId(1);

  @RegisterExtension static final InProcessCluster cluster = new InProcessCluster(Map.of());

  @AutoClose private final FleetAdmin fleet = new FleetAdmin(cluster.getConfig());

  @Test
  void onlyReplicaThatLacksARecordedEntryContinuesAfterAnOverrideThatFailsTheTasks()
      throws IOException {
    for (String name : List.of("node-1", "node-2")) {
      cluster.stopNode(name);
      fleet.removeNode(name, /* isForced= */ true);
      fleet.waitUntilSettled(TIMEOUT);
    }
    Map<Key, ByteString> values = createValues("a/", 10, 10);
    cluster.putValues(values);
    var task = cluster.registerTask();
    assertThatThrownBy(() -> fleet.overrideGroup(GROUP)).hasMessageContaining("has a leader");
    StoreMetadata metadata = StoreMetadata.of(cluster.getMetadata());
    metadata.getShutdownRecords().consumeRecords("node-3"); // The stop then leaves no record.
    cluster.stopNode("node-3");
    metadata.writeReplicaProgress("node-3", new ReplicaProgress(Map.of(GROUP.value(), 1_000_000L)));
    startWaitingReplicaAndOverride();

    assertThat(cluster.scanPrefix("a/")).isEqualTo(values);
    assertThat(
            TaskRegistry.of(cluster.getMetadata()).readState().findTask(task.spec().incarnation()))
        .get()
        .asString()
        .contains("no remaining log holds the committed entry 1000000");

    cluster.stopNode("node-3");
    cluster.startNode("node-3");
    cluster.awaitLeader(GROUP);

    // Like the disk that was declared lost: it has every recorded index, but an earlier number.
    fleet.waitUntilSettled(TIMEOUT);
    cluster.stopNode("node-3");
    var files = new OverrideFiles(cluster.getDataDirectory("node-3"));
    files.writeNumber(GROUP, 0);
    startWaitingReplicaAndOverride();

    assertThat(cluster.scanPrefix("a/")).isEqualTo(values);
    assertThat(files.findNumber(GROUP).orElseThrow()).isPositive();

    // A later override that names the node as a survivor does not readmit that disk.
    fleet.waitUntilSettled(TIMEOUT);
    cluster.stopNode("node-3");
    metadata
        .getLossyOverrides()
        .updateValue(current -> current.withOverride(GROUP, List.of("node-3"), 1));
    files.writeNumber(GROUP, 0);
    startWaitingReplicaAndOverride();

    assertThat(cluster.scanPrefix("a/")).isEqualTo(values);
  }

  private void startWaitingReplicaAndOverride() throws IOException {
    cluster.startNode("node-3");
    HostedGroups groups = cluster.getNode("node-3").getGroups();
    waitUpToTimeout()
        .ignoreExceptions()
        .until(() -> groups.getGroup(GROUP).getReplica().listAwaitedMembers().contains("node-3"));

    waitUpToTimeout().ignoreExceptions().untilAsserted(() -> fleet.overrideGroup(GROUP));

    cluster.awaitLeader(GROUP);
  }
}

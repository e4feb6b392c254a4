package io.tidemark.backupadapter.retention;

import static io.tidemark.node.InProcessCluster.waitUpToTimeout;

import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.metadata.zookeeper.ZooKeeperSession;
import io.tidemark.node.InProcessCluster;
import io.tidemark.registry.task.RegistryState;
import io.tidemark.registry.task.TaskIntent;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.registry.task.TaskRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Release 0.4.0 removes a task while a group has no leader, and is then upgraded. */
class UnrecordedRemovalTest {
  private static final GroupId GROUP = new GroupId(1);

  @RegisterExtension static final InProcessCluster cluster = new InProcessCluster(Map.of());

  @Test
  void leaderDropsTheStream() throws IOException {
    TaskRecord task = cluster.registerTask();
    IncarnationId incarnation = task.getIncarnation();
    cluster
        .getAdapter(cluster.awaitLeader(GROUP))
        .getFeed()
        .openStream(GROUP, incarnation, task.registryVersion(), task.holdTs());
    for (String node : InProcessCluster.NODE_NAMES) {
      cluster.stopNode(node);
      // That release keeps no copy of the tasks.
      Files.deleteIfExists(cluster.getDataDirectory(node).resolve("tasks"));
    }
    ZooKeeperSession session = cluster.getMetadata().getSession();
    long removalVersion =
        new Document<>(session, "/registry", RegistryState.class, RegistryState.EMPTY)
            .updateValue(
                state -> state.setIntent(incarnation, TaskIntent.REMOVE).finishRemoval(incarnation))
            .version();
    new Document<>(session, "/unrecorded-ends-version", Long.class, 0L)
        .updateValue(_ -> removalVersion);

    for (String node : InProcessCluster.NODE_NAMES) {
      cluster.startNode(node);
    }

    waitUpToTimeout()
        .until(() -> TaskRegistry.of(cluster.getMetadata()).hasRecordedEnd(incarnation));
    waitUpToTimeout()
        .until(() -> cluster.awaitLeaderReplica(GROUP).getStore().listStreams().isEmpty());
  }
}

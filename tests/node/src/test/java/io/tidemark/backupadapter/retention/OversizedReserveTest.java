package io.tidemark.backupadapter.retention;

import static io.tidemark.node.InProcessCluster.createValues;
import static io.tidemark.node.InProcessCluster.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Timestamps;
import io.tidemark.node.InProcessCluster;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.registry.task.TaskRegistry;
import io.tidemark.runtime.file.DiskReserve;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class OversizedReserveTest {
  private static final long MEBIBYTE = 1 << 20;
  private static final String NODE = "node-3";

  @RegisterExtension
  static final InProcessCluster cluster =
      new InProcessCluster(
          Map.of("store.disk_reserve_bytes", "" + MEBIBYTE, "store.history_window", "1s"));

  @Test
  void laggingTaskFailsOnlyAtTheReserveOfMostNodes() {
    TaskRegistry registry = TaskRegistry.of(cluster.getMetadata());
    TaskRecord task = cluster.registerTask();
    for (int round = 0; round < 8; round++) {
      cluster.putValues(createValues("a/", 100, 10_000));
    }

    // A task counts as stalled after 15 s.
    long stalledTs = Timestamps.plus(task.holdTs(), Duration.ofSeconds(20));
    waitUpToTimeout()
        .until(
            () -> {
              enforceOversizedReserve(2 * MEBIBYTE);
              return cluster.getClient().fetchTimestamp() > stalledTs;
            });
    assertThat(registry.readState().listLiveIncarnations()).containsExactly(task.getIncarnation());

    waitUpToTimeout()
        .until(
            () -> {
              enforceOversizedReserve(MEBIBYTE - 1);
              return registry.readState().listLiveTasks().isEmpty();
            });
  }

  private static void enforceOversizedReserve(long freeBytes) {
    new BacklogLimiter(
            NODE,
            cluster.getConfig().store(),
            new ClusterBacklogLimit(cluster.getMetadata().getMembership()),
            new DiskReserve(16 * MEBIBYTE, () -> freeBytes),
            TaskRegistry.of(cluster.getMetadata()),
            cluster.getClient()::fetchTimestamp)
        .enforceLimit(cluster.getNode(NODE).getGroups().listGroups());
  }
}

package io.tidemark.backupadapter.retention;

import static io.tidemark.node.InProcessCluster.createValues;
import static io.tidemark.node.InProcessCluster.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Timestamps;
import io.tidemark.node.InProcessCluster;
import io.tidemark.node.group.HostedGroups;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.registry.task.TaskRegistry;
import io.tidemark.runtime.file.DiskReserve;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ReleasedBacklogTest {
  private static final int MEBIBYTE = 1 << 20;
  private static final String NODE = "node-1";

  @RegisterExtension
  static final InProcessCluster cluster =
      new InProcessCluster(
          Map.of("store.disk_reserve_bytes", "" + 16 * MEBIBYTE, "store.history_window", "1s"));

  /** The simulated disk does not get the first task's space back. */
  @Test
  void sparesASecondTaskWhileTheSpaceOfTheFirstReturns() {
    TaskRegistry registry = TaskRegistry.of(cluster.getMetadata());
    var freeBytes = new AtomicLong(15 * MEBIBYTE);
    var limiter =
        new BacklogLimiter(
            NODE,
            cluster.getConfig().store(),
            new ClusterBacklogLimit(cluster.getMetadata().getMembership()),
            new DiskReserve(16 * MEBIBYTE, freeBytes::get),
            registry,
            cluster.getClient()::fetchTimestamp);
    HostedGroups groups = cluster.getNode(NODE).getGroups();
    var _ = cluster.registerTask();
    cluster.putValues(createValues("c/", 400, 10_000));
    TaskRecord second = cluster.registerTask();
    cluster.putValues(createValues("d/", 300, 10_000));
    waitUpToTimeout()
        .until(
            () ->
                cluster.getClient().fetchTimestamp()
                    > Timestamps.plus(second.holdTs(), Duration.ofSeconds(15)));

    waitUpToTimeout()
        .until(
            () -> {
              limiter.enforceLimit(groups.listGroups());
              return registry.readState().listLiveTasks().size() < 2;
            });
    waitUpToTimeout()
        .until(
            () ->
                groups.listGroups().stream()
                    .allMatch(
                        group -> Backlog.measureBacklog(group).retentionTs() == second.holdTs()));
    limiter.enforceLimit(groups.listGroups());
    assertThat(registry.readState().listLiveIncarnations())
        .containsExactly(second.getIncarnation());

    freeBytes.set(7 * MEBIBYTE);
    limiter.enforceLimit(groups.listGroups());
    assertThat(registry.readState().listLiveIncarnations()).isEmpty();
  }
}

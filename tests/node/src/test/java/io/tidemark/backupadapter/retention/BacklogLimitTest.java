package io.tidemark.backupadapter.retention;

import static io.tidemark.node.InProcessCluster.createValues;
import static io.tidemark.node.InProcessCluster.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.backupadapter.NodeAdapter;
import io.tidemark.client.admin.FleetAdmin;
import io.tidemark.metadata.topology.MedianSetting;
import io.tidemark.metadata.topology.Member;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.node.InProcessCluster;
import io.tidemark.registry.task.TaskIntent;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.registry.task.TaskRegistry;
import io.tidemark.runtime.file.DiskReserve;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class BacklogLimitTest {

  @RegisterExtension
  static final InProcessCluster cluster =
      new InProcessCluster(
          Map.of("store.max_backlog_bytes", "100000", "store.history_window", "1s"));

  @Test
  void failsOnlyTaskThatHoldsChangelogWithoutCoordinator() {
    var group = new GroupId(1);
    TaskRegistry registry = TaskRegistry.of(cluster.getMetadata());
    IncarnationId stalled = cluster.registerTask().getIncarnation();
    cluster.putValues(createValues("a/", 100, 2000));
    IncarnationId current = cluster.registerTask().getIncarnation();

    waitUpToTimeout()
        .until(() -> cluster.getAdmin().describeGroup(group).getChangelogFirstOffset() == 100);

    assertThat(registry.readState().listLiveIncarnations()).containsExactly(current);
    assertThat(registry.readState().findTask(stalled).orElseThrow().failureReason())
        .contains("group 1", "store.max_backlog_bytes", "100000 bytes");
    cluster.putValues(createValues("b/", 1, 10));
    registry.setIntent(current, TaskIntent.REMOVE);
  }

  @Test
  void wrongLimitsOfOneNodeFailNoTaskAndAreReported() throws IOException {
    TaskRegistry registry = TaskRegistry.of(cluster.getMetadata());
    cluster.stopNode("node-3");
    cluster.startNode(
        "node-3",
        Map.of("store.max_backlog_bytes", "1", "store.disk_reserve_bytes", "" + (1L << 60)));
    IncarnationId task = cluster.registerTask().getIncarnation();
    cluster.putValues(createValues("q/", 10, 1000));
    NodeAdapter node = cluster.getAdapter("node-3");
    waitUpToTimeout()
        .ignoreExceptions()
        .until(
            () ->
                Backlog.measureBacklog(node.getNode().getGroups().getGroup(new GroupId(3)))
                        .retainedBytes()
                    > 10_000);

    // The limiter runs every 2 s.
    waitUpToTimeout()
        .during(Duration.ofSeconds(5))
        .failFast(() -> !registry.readState().listLiveIncarnations().contains(task))
        .until(() -> node.getFeed().estimateBacklogLimitBytes().orElseThrow() == 100_000);

    try (var admin = new FleetAdmin(cluster.getConfig())) {
      assertThat(admin.describeFleet().getNodesList())
          .filteredOn(status -> status.getOverriddenSettingsCount() > 0)
          .singleElement()
          .asString()
          .contains(
              "node-3",
              "store.max_backlog_bytes is 1,",
              "store.disk_reserve_bytes is " + (1L << 60));
    }
    registry.setIntent(task, TaskIntent.REMOVE);
  }

  @Test
  void usesUpperMedianOfTheNodesLimits() {
    assertThat(computeLimitBytes("1", "500", "500")).isEqualTo(500);
    assertThat(computeLimitBytes("9000", "500", "500")).isEqualTo(500);
    assertThat(computeLimitBytes("1", "500")).isEqualTo(500);
    assertThat(computeLimitBytes("500")).isEqualTo(500);
    assertThat(computeLimitBytes("1", "", ""))
        .as("nodes without a limit")
        .isEqualTo(Long.MAX_VALUE);
    assertThat(computeLimitBytes()).as("an empty cache").isEqualTo(Long.MAX_VALUE);
  }

  /** An empty value stands for a node without the label. */
  private static long computeLimitBytes(String... values) {
    return MedianSetting.MAX_BACKLOG_BYTES.computeMedian(
        Stream.of(values)
            .map(
                value ->
                    new Member(
                        "node",
                        MemberRole.NODE,
                        "",
                        value.isEmpty() ? Map.of() : Map.of("max_backlog_bytes", value)))
            .toList());
  }

  @Test
  void attributesBacklogToCursorOrCheckpoint() {
    TaskRecord task = cluster.registerTask();
    TaskRegistry.of(cluster.getMetadata()).setIntent(task.getIncarnation(), TaskIntent.REMOVE);
    long holdTs = task.holdTs();

    assertThat(
            new Backlog(500, 0, holdTs - 1, Map.of(task.getIncarnation(), 101L))
                .isHeldAboveLimitBy(task, 100))
        .isTrue();
    assertThat(
            new Backlog(500, 0, holdTs - 1, Map.of(task.getIncarnation(), 100L))
                .isHeldAboveLimitBy(task, 100))
        .isFalse();
    assertThat(new Backlog(101, 0, holdTs, Map.of()).isHeldAboveLimitBy(task, 100)).isTrue();
    assertThat(new Backlog(100, 0, holdTs, Map.of()).isHeldAboveLimitBy(task, 100)).isFalse();
  }

  @Test
  void projectsLimitFromTheSpaceBeyondTheReserve() {
    var backlog = new Backlog(100, 0, 0, Map.of());
    assertThat(backlog.projectLimitBytes(500, new DiskReserve(240, () -> 9000), 3)).isEqualTo(500);
    assertThat(backlog.projectLimitBytes(500, new DiskReserve(240, () -> 540), 3)).isEqualTo(200);
    assertThat(backlog.projectLimitBytes(500, new DiskReserve(2400, () -> 0), 3)).isEqualTo(100);
  }

  @Test
  void blamesAFullDiskOnlyOnAStalledTaskThatHoldsMuchOfIt() {
    TaskRecord task = cluster.registerTask();
    TaskRegistry.of(cluster.getMetadata()).setIntent(task.getIncarnation(), TaskIntent.REMOVE);
    long holdTs = task.holdTs();
    var published = new TaskRecord(task.spec(), 1, TaskIntent.RUN, 1, null, holdTs + 1);
    var reserve = new DiskReserve(800, () -> 0);
    var held = new Backlog(40, 20, holdTs + 1, Map.of());
    long stalledTs = holdTs + 2;

    assertThat(Backlog.isDiskFilledBy(task, List.of(held, held), stalledTs, reserve)).isTrue();
    assertThat(Backlog.isDiskFilledBy(task, List.of(held), stalledTs, reserve))
        .as("a small backlog")
        .isFalse();
    assertThat(Backlog.isDiskFilledBy(task, List.of(held, held), holdTs, reserve))
        .as("a task that keeps up")
        .isFalse();
    assertThat(Backlog.isDiskFilledBy(published, List.of(held, held), stalledTs, reserve))
        .as("old versions after the base snapshot")
        .isFalse();
    var heldByOther = new Backlog(4000, 0, holdTs - 1, Map.of(task.getIncarnation(), 800L));
    assertThat(Backlog.isDiskFilledBy(task, List.of(heldByOther), stalledTs, reserve)).isFalse();
    assertThat(Backlog.isDiskFilledBy(task, List.of(heldByOther, heldByOther), holdTs, reserve))
        .as("cursors that are stuck")
        .isTrue();
  }
}

package io.tidemark.systemtests;

import static io.tidemark.systemtests.fixture.TaskFaultFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.agent.BackupAgent;
import io.tidemark.api.Change;
import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.RegionSet;
import io.tidemark.api.feed.ChangeBatch;
import io.tidemark.api.feed.ChangeFeed;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.api.feed.Watermark;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.registry.task.TaskRegistry;
import io.tidemark.runtime.ServerContext;
import io.tidemark.runtime.ServerSettings;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.systemtests.fixture.Cli;
import io.tidemark.systemtests.fixture.ClusterExtension;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** An agent on a feed that breaks its contract runs against a cluster's registry and owner. */
class BrokenFeedIT {
  private static final GroupId GROUP = new GroupId(99);

  @RegisterExtension
  static final ClusterExtension fixture = new ClusterExtension(options -> options.setNodeCount(1));

  @Test
  void recordBelowAReportedWatermarkFailsTheTask(@TempDir Path directory) throws IOException {
    Cli cli = fixture.getCli();
    Path root = Files.createDirectory(directory.resolve("backup"));
    var task = cli.run("task", "start", "orders", "--storage=file://" + root, "--json").readJson();
    cli.run("task", "wait", "orders", "--until=now").assertSuccess();
    Path checkpoint = root.resolve("orders", task.get("incarnation").asString(), "checkpoint.json");
    ClusterConfig config = fixture.getCluster().loadConfig();

    try (var context = ServerContext.open(ServerSettings.onLoopback("broken", config, directory));
        var metadata = MetadataClient.connect(config);
        var _ =
            BackupAgent.start(
                context,
                TaskRegistry.of(metadata),
                new LateRecordFeed(task.get("start_ts").asLong() + 1, new AtomicLong()),
                (_, _, _, _) -> {
                  throw new AssertionError("the base snapshot is complete");
                },
                List::of)) {
      waitUntil(
          "a failed checkpoint",
          () -> Files.readString(checkpoint).contains("\"state\":\"failed\""));
    }

    assertThat(cli.run("task", "status", "orders").stdout())
        .contains("failed", "below a reported watermark");
    cli.run("task", "wait", "orders", "--until=now").assertFailure(1, "below a reported watermark");
    cli.run("task", "remove", "orders").assertSuccess();
  }

  /**
   * Closes {@code closedTs} again and again, and appends a record at that time after each close.
   */
  private record LateRecordFeed(long closedTs, AtomicLong nextOffset) implements ChangeFeed {
    @Override
    public Set<GroupId> listLedGroups() {
      return Set.of(GROUP);
    }

    @Override
    public void addLeadershipListener(Runnable listener) {}

    @Override
    public OffsetRange openStream(
        GroupId group, IncarnationId incarnation, long registryVersion, long baselineTs) {
      return new OffsetRange(0, 0);
    }

    @Override
    public Watermark closeTimestamp(GroupId group) {
      return new Watermark(
          group, nextOffset.getAndIncrement(), closedTs, 0, RegionSet.of(KeyRange.ALL));
    }

    @Override
    public ChangeBatch readChanges(GroupId group, OffsetRange offsets, int maxBytes) {
      return new ChangeBatch(
          offsets.first(), List.of(new Change(Key.ofUtf8("late"), closedTs, null)));
    }

    @Override
    public void commitCursor(GroupId group, IncarnationId incarnation, long offset) {}

    @Override
    public long estimateBacklogBytes(GroupId group, long offset) {
      return 0;
    }
  }
}

package io.tidemark.sidecar;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.api.Timestamps;
import io.tidemark.api.source.ChangeSource;
import io.tidemark.api.source.CommitReader;
import io.tidemark.api.source.Row;
import io.tidemark.api.source.SourceWatermark;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.registry.task.TaskIntent;
import io.tidemark.registry.task.TaskRegistry;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.registry.timeline.Timeline;
import io.tidemark.registry.timeline.TimelinePage;
import io.tidemark.runtime.config.ClusterConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.curator.test.InstanceSpec;
import org.apache.curator.test.TestingServer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SourceStreamsTest {
  private final ChangeSource source = new BusySource();

  private TestingServer server;
  private MetadataClient metadata;
  private Timeline timeline;

  @BeforeEach
  void startServer(@TempDir Path directory) throws Exception {
    Map<String, Object> properties =
        Map.of("clientPortAddress", "127.0.0.1", "admin.enableServer", "false");
    var spec =
        new InstanceSpec(
            directory.toFile(), -1, -1, -1, false, -1, -1, -1, properties, "127.0.0.1");
    server = new TestingServer(spec, /* start= */ true);
    metadata =
        MetadataClient.connectServer(
            ClusterConfig.create("test", List.of(server.getConnectString()), List.of(), List.of()),
            Duration.ofSeconds(30));
    timeline = new Timeline(metadata, source);
  }

  @AfterEach
  void stopServer() throws Exception {
    metadata.close();
    server.close();
  }

  @Test
  void deletesEveryOldPageOfTheTimelineWithoutATask() {
    assertThat(countPagesAfterADay()).isZero();
  }

  /** Expected to fail: the task needs the time of each version, which only the timeline has. */
  @Test
  void knownIssueDeletesOldPagesOfTheTimelineWhileATaskIsPaused() {
    IncarnationId incarnation = IncarnationId.generate();
    TaskRegistry registry = TaskRegistry.of(metadata);
    var _ =
        registry.registerTask(
            new TaskSpec(
                new TaskName("task"),
                incarnation,
                "file:///unused",
                timeline.advanceTimeline().closedTs(),
                KeyRanges.ALL,
                TaskSpec.DEFAULT_FLUSH_INTERVAL));
    var _ = registry.setIntent(incarnation, TaskIntent.PAUSE);

    int pageCount = countPagesAfterADay();

    assertThatThrownBy(() -> assertThat(pageCount).as("the full pages").isLessThan(3))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("the full pages");
  }

  /** Fills three pages, closes the next day, and returns how many the sidecar keeps. */
  private int countPagesAfterADay() {
    for (int count = 0; count < 100; count++) {
      timeline.advanceTimeline();
    }
    TimelinePage page = timeline.advanceTimeline();
    long closedTs = Timestamps.plus(page.closedTs(), Duration.ofDays(1));
    metadata
        .openDocument("timeline", TimelinePage.class, page)
        .updateValue(
            _ ->
                new TimelinePage(
                    page.index(), page.historyId(), page.originTs(), closedTs, page.entries()));

    new SourceStreams(metadata, source, timeline, new StoredStreamReader()).releaseHistory();

    return metadata.openDirectory("timeline-pages", TimelinePage.class).readValues().size();
  }

  /** Has a new version at each watermark. */
  private static final class BusySource implements ChangeSource {
    private long version;

    @Override
    public SourceWatermark readWatermark() {
      return new SourceWatermark("history", ++version, List.of(ByteString.EMPTY));
    }

    @Override
    public CommitReader openReader(int partition, SourceWatermark after) {
      throw new AssertionError("a release of history reads no commits");
    }

    @Override
    public List<Row> scanSnapshot(long snapshotVersion, KeyRange range, int maxBytes) {
      throw new AssertionError("a release of history reads no rows");
    }

    @Override
    public void close() {}
  }
}

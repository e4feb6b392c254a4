package io.tidemark.etcd;

import static io.tidemark.etcd.Waits.awaitAvailable;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.api.source.ChangeSource;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.registry.task.TaskRegistry;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.registry.timeline.Timeline;
import io.tidemark.registry.timeline.TimelinePage;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.sidecar.SourceFeed;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.curator.test.InstanceSpec;
import org.apache.curator.test.TestingServer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** An etcd, a metadata server, and the feed of a sidecar with one task. */
abstract class SidecarFixture {
  static final GroupId GROUP = new GroupId(1);
  static final TaskName TASK = new TaskName("task");
  static final IncarnationId INCARNATION = IncarnationId.generate();
  static final BackupLayout LAYOUT = new BackupLayout(TASK, INCARNATION);

  final Closer resources = Closer.create();
  Path directory;
  EtcdCluster etcd;
  ClusterConfig config;
  MetadataClient metadata;
  ChangeSource source;
  Timeline timeline;
  SourceFeed feed;
  ObjectStore store;
  TimelinePage startPage;

  @BeforeEach
  void startServers(@TempDir Path temporaryDirectory) throws Exception {
    directory = temporaryDirectory;
    etcd = new EtcdCluster(directory, 1);
    resources.register(etcd::close);
    Map<String, Object> properties =
        Map.of("clientPortAddress", "127.0.0.1", "admin.enableServer", "false");
    var instance =
        new InstanceSpec(
            Files.createDirectory(directory.resolve("metadata")).toFile(),
            -1,
            -1,
            -1,
            false,
            -1,
            -1,
            -1,
            properties,
            "127.0.0.1");
    TestingServer server = resources.register(new TestingServer(instance, /* start= */ true));
    config = ClusterConfig.create("test", List.of(server.getConnectString()), List.of(), List.of());
    metadata = MetadataClient.connectServer(config, Duration.ofSeconds(30));
    resources.register(metadata::close);
    source = new EtcdAdapter().openSource(etcd.getUrl());
    resources.register(source::close);
    timeline = new Timeline(metadata, source);
    startPage = timeline.advanceTimeline();
  }

  @AfterEach
  void stopServers() throws IOException {
    resources.close();
  }

  void restartFeed(String url) {
    ChangeSource newSource = new EtcdAdapter().openSource(url);
    resources.register(newSource::close);
    feed.close();
    feed = new SourceFeed(metadata, newSource, "restarted");
    resources.register(feed::close);
  }

  void putValue(String key, String value) {
    etcd.commitWrites(Map.of(Key.ofUtf8(key), Optional.of(ByteString.copyFromUtf8(value))));
  }

  /** Reads the revisions after {@code offset}, and returns the offset of the last. */
  @CanIgnoreReturnValue
  long readUntilNow(long offset) {
    return awaitAvailable(
        () -> {
          var offsets = new OffsetRange(offset, feed.closeTimestamp(GROUP, offset).offset());
          return feed.readChanges(GROUP, offsets, 1 << 20).nextOffset();
        });
  }

  void startTask() throws IOException {
    String storageUrl = Files.createDirectory(directory.resolve("storage")).toUri().toString();
    store = ObjectStores.open(storageUrl);
    resources.register(store::close);
    new CheckpointStore(store, LAYOUT)
        .createCheckpoint(
            new TaskDescriptor(
                TASK,
                INCARNATION,
                "test",
                startPage.originTs(),
                Optional.empty(),
                /* encrypted= */ false));
    var _ =
        TaskRegistry.of(metadata)
            .registerTask(
                new TaskSpec(
                    TASK,
                    INCARNATION,
                    storageUrl,
                    startPage.originTs(),
                    KeyRanges.ALL,
                    TaskSpec.DEFAULT_FLUSH_INTERVAL));
    feed = new SourceFeed(metadata, source, "sidecar");
    resources.register(feed::close);
    assertThat(openStream().last()).isEqualTo(startPage.originTs());
  }

  OffsetRange openStream() {
    return feed.openStream(GROUP, INCARNATION, readTask().registryVersion(), startPage.originTs());
  }

  TaskRecord readTask() {
    return TaskRegistry.of(metadata).readState().findTask(INCARNATION).orElseThrow();
  }
}

package io.tidemark.feedcontract;

import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.api.feed.ChangeFeed;
import io.tidemark.api.source.ChangeSource;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.registry.task.TaskRegistry;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.registry.timeline.Timeline;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.sidecar.SourceFeed;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.apache.curator.test.TestingServer;

/** Runs a sidecar's feed and a metadata server in this process, on an adapter's store. */
final class SidecarHarness implements StoreHarness, AutoCloseable {
  private final ChangeSource source;
  private final ToLongFunction<Map<Key, Optional<ByteString>>> committer;
  private final TestingServer server;
  private final MetadataClient metadata;
  private final Timeline timeline;
  private final String storageUrl;
  private volatile SourceFeed feed;

  /** {@code committer} commits one transaction, and returns its version. */
  SidecarHarness(
      Path directory, ChangeSource source, ToLongFunction<Map<Key, Optional<ByteString>>> committer)
      throws Exception {
    this.source = source;
    this.committer = committer;
    storageUrl = Files.createDirectories(directory.resolve("storage")).toUri().toString();
    server = BackupCluster.startMetadataServer(directory);
    metadata =
        MetadataClient.connectServer(
            ClusterConfig.create(
                "contract", List.of(server.getConnectString()), List.of(), List.of()),
            MetadataClient.DEFAULT_SESSION_TIMEOUT);
    timeline = new Timeline(metadata, source);
    timeline.advanceTimeline();
    feed = new SourceFeed(metadata, source, "sidecar");
  }

  SourceFeed getFeed() {
    return feed;
  }

  long readVersion(long timestamp) {
    return timeline.readInterval(timestamp).getVersion(timestamp);
  }

  @Override
  public List<GroupId> listGroups() {
    return IntStream.rangeClosed(1, source.listPartitions().size()).mapToObj(GroupId::new).toList();
  }

  @Override
  public List<ChangeFeed> listFeeds() {
    return List.of(feed);
  }

  @Override
  public Task registerTask() {
    IncarnationId incarnation = IncarnationId.generate();
    var spec =
        new TaskSpec(
            new TaskName(incarnation.value()),
            incarnation,
            storageUrl,
            timeline.beginSnapshot(),
            KeyRanges.ALL,
            TaskSpec.DEFAULT_FLUSH_INTERVAL);
    try (ObjectStore store = ObjectStores.open(storageUrl)) {
      new CheckpointStore(store, new BackupLayout(spec.name(), incarnation))
          .createCheckpoint(
              new TaskDescriptor(
                  spec.name(),
                  incarnation,
                  "contract",
                  spec.startTs(),
                  Optional.empty(),
                  /* encrypted= */ false));
    }
    TaskRecord task =
        TaskRegistry.of(metadata).registerTask(spec).findTask(incarnation).orElseThrow();
    return new Task(incarnation, task.registryVersion(), spec.startTs());
  }

  /** A source shows only commits, so the store sees nothing until the transaction commits. */
  @Override
  public PreparedTransaction prepareTransaction(Map<Key, Optional<ByteString>> writes) {
    return new PreparedTransaction() {
      @Override
      public long commitTransaction() {
        long beforeTs = timeline.readClosedTs();
        long version = committer.applyAsLong(writes);
        timeline.advanceTimeline();
        return timeline.findTimestamp(version, beforeTs);
      }

      @Override
      public void abortTransaction() {}
    };
  }

  /** Replaces the sidecar, which is the only change of topology that a source has. */
  @Override
  public void changeTopology(Key key, Random random) {
    feed.close();
    feed = new SourceFeed(metadata, source, "sidecar");
  }

  @Override
  public void close() throws IOException {
    feed.close();
    metadata.close();
    server.close();
  }
}

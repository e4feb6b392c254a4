package io.tidemark.sidecar;

import com.google.common.io.Closer;
import io.tidemark.agent.BackupAgent;
import io.tidemark.agent.TaskRecordCopy;
import io.tidemark.api.feed.ChangeFeed;
import io.tidemark.api.feed.SnapshotSource;
import io.tidemark.api.source.ChangeSource;
import io.tidemark.api.source.ShardedSource;
import io.tidemark.api.store.ClientAdapter;
import io.tidemark.api.store.ShardedAdapter;
import io.tidemark.api.store.SidecarAdapter;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.registry.task.TaskRegistry;
import io.tidemark.runtime.ServerContext;
import io.tidemark.runtime.concurrent.PeriodicTask;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;

/** The backup agent as a process of its own, for a store that a {@link ClientAdapter} connects. */
public final class Sidecar implements Closeable {
  /** The resolution of restorable times while no task flushes more often. */
  private static final Duration ADVANCE_INTERVAL = Duration.ofMillis(500);

  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);
  private static final Duration RELEASE_INTERVAL = Duration.ofSeconds(30);

  private final Closer parts = Closer.create();

  /** Starts the sidecar for the store of {@code url}. */
  public static Sidecar start(ServerContext context, String url) {
    return switch (ClientAdapter.loadAdapter(url)) {
      case SidecarAdapter adapter -> new Sidecar(context, adapter.openSource(url));
      case ShardedAdapter adapter -> new Sidecar(context, adapter.openSource(url));
    };
  }

  /** Registers the process and starts its agent. Closing the result also closes {@code source}. */
  public Sidecar(ServerContext context, ChangeSource source) {
    parts.register(source::close);
    MetadataClient metadata = registerProcess(context);
    var feed = new SourceFeed(metadata, source, context.getName());
    parts.register(feed::close);
    startAgent(context, metadata, feed);
    startTask("advance-timeline", ADVANCE_INTERVAL, feed::advanceTimeline);
    startTask("check-history", CHECK_INTERVAL, feed::checkTasks);
    startTask("release-history", RELEASE_INTERVAL, feed::releaseHistory);
  }

  private Sidecar(ServerContext context, ShardedSource source) {
    parts.register(source::close);
    MetadataClient metadata = registerProcess(context);
    var feed = new ShardedFeed(metadata, source, context.getName());
    parts.register(feed::close);
    startAgent(context, metadata, feed);
    startTask("refresh-shards", ADVANCE_INTERVAL, feed::refreshShards);
  }

  private MetadataClient registerProcess(ServerContext context) {
    // The session timeout decides how soon another sidecar takes over.
    MetadataClient metadata =
        MetadataClient.connectServer(context.getConfig(), MetadataClient.ELECTION_SESSION_TIMEOUT);
    parts.register(metadata::close);
    parts.register(metadata.registerServer(context, MemberRole.NODE)::close);
    return metadata;
  }

  private <F extends ChangeFeed & SnapshotSource> void startAgent(
      ServerContext context, MetadataClient metadata, F feed) {
    parts.register(BackupAgent.start(context, metadata, feed, feed));
    var taskCopy = new TaskRecordCopy(TaskRegistry.of(metadata), context.getDataDirectory());
    // A deployment with sidecars has no placement leader, which otherwise completes an upgrade.
    startTask("check-upgrade", CHECK_INTERVAL, metadata.getClusterVersion()::activateLatestVersion);
    startTask("task-copy", CHECK_INTERVAL, taskCopy::reconcileTasks);
  }

  private void startTask(String name, Duration interval, PeriodicTask.Action action) {
    parts.register(PeriodicTask.start(name, interval, action)::close);
  }

  @Override
  public void close() throws IOException {
    parts.close();
  }
}

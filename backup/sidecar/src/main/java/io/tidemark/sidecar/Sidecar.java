package io.tidemark.sidecar;

import com.google.common.base.Stopwatch;
import com.google.common.io.Closer;
import io.tidemark.agent.BackupAgent;
import io.tidemark.api.source.ChangeSource;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.task.TaskRegistry;
import io.tidemark.metadata.timeline.Timeline;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.runtime.ServerContext;
import io.tidemark.runtime.concurrent.PeriodicTask;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;

/** The backup agent as a process of its own, for a store that a {@link ChangeSource} connects. */
public final class Sidecar implements Closeable {
  /** The resolution of restorable times while no task flushes more often. */
  private static final Duration ADVANCE_INTERVAL = Duration.ofMillis(500);

  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);
  private static final Duration RELEASE_INTERVAL = Duration.ofSeconds(30);

  private final Closer parts = Closer.create();
  private final TaskRegistry registry;
  private final Timeline timeline;
  private final PartitionAssignment assignment;
  private final SourceStreams streams;
  private final SourceFeed feed;

  /** Confined to the thread that advances the timeline. */
  private final Stopwatch sourceOutage = Stopwatch.createStarted();

  /** Registers the process and starts its agent. Closing the result also closes {@code source}. */
  public Sidecar(ServerContext context, ChangeSource source) {
    parts.register(source::close);
    // The session timeout decides how soon another sidecar takes over.
    MetadataClient metadata =
        MetadataClient.connectServer(context.getConfig(), MetadataClient.ELECTION_SESSION_TIMEOUT);
    parts.register(metadata::close);
    parts.register(metadata.registerServer(context, MemberRole.NODE)::close);
    registry = TaskRegistry.of(metadata);
    timeline = new Timeline(metadata, source);
    streams = new SourceStreams(metadata, source, timeline);
    assignment =
        new PartitionAssignment(metadata, context.getName(), source.listPartitions().size());
    feed = new SourceFeed(source, timeline, streams, assignment);
    parts.register(feed::close);
    parts.register(BackupAgent.start(context, metadata, feed, feed));
    parts.register(assignment::close);
    startTask("advance-timeline", ADVANCE_INTERVAL, this::advanceTimeline);
    startTask("check-history", CHECK_INTERVAL, () -> streams.checkTasks(assignment.listGroups()));
    startTask("release-history", RELEASE_INTERVAL, this::releaseHistory);
  }

  private void startTask(String name, Duration interval, PeriodicTask.Action action) {
    parts.register(PeriodicTask.start(name, interval, action)::close);
  }

  /** Gives commits their times also while a task is paused, idle or unable to upload. */
  private void advanceTimeline() {
    assignment.resignIfStalled(sourceOutage.elapsed());
    if (!assignment.listGroups().isEmpty()
        && !registry.getCachedState().listLiveTasks().isEmpty()) {
      timeline.advanceTimeline();
    }
    sourceOutage.reset().start();
  }

  private void releaseHistory() {
    feed.closeIdleReaders();
    if (assignment.listGroups().contains(PartitionAssignment.toGroup(0))
        && !timeline.getCachedPage().entries().isEmpty()) {
      streams.releaseHistory();
    }
  }

  @Override
  public void close() throws IOException {
    parts.close();
  }
}

package io.tidemark.agent.flush;

import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.feed.ChangeFeed;
import io.tidemark.runtime.concurrent.PeriodicTask;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits cursors in the background, so that a flush never waits for their replication.
 * Thread-safe.
 */
final class CursorCommitter implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(CursorCommitter.class);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(5);

  private final ChangeFeed feed;
  private final IncarnationId incarnation;
  private final Map<GroupId, Long> storedOffsets = new ConcurrentHashMap<>();

  /** Used only by the background thread. */
  private final Map<GroupId, Long> committedOffsets = new HashMap<>();

  private final PeriodicTask commitTask;

  CursorCommitter(ChangeFeed feed, IncarnationId incarnation) {
    this.feed = feed;
    this.incarnation = incarnation;
    commitTask = PeriodicTask.start("commit-cursors", RETRY_INTERVAL, this::commitCursors);
  }

  /** Records offsets up to which an owner has found the streams in storage. Never blocks. */
  void raiseCursors(Map<GroupId, Long> cursors) {
    cursors.forEach((group, offset) -> storedOffsets.merge(group, offset, Math::max));
    commitTask.requestRun();
  }

  /** Returns a lower bound of the offset up to which the group's stream is in storage. */
  long getStoredOffset(GroupId group) {
    return storedOffsets.getOrDefault(group, 0L);
  }

  @Override
  public void close() {
    commitTask.close();
  }

  private void commitCursors() {
    for (GroupId group : feed.listLedGroups()) {
      long offset = getStoredOffset(group);
      if (offset > committedOffsets.getOrDefault(group, 0L)) {
        try {
          feed.commitCursor(group, incarnation, offset);
          committedOffsets.put(group, offset);
        } catch (UnavailableException e) {
          // The only cost is that the next leader uploads some records again.
          logger.debug("Cannot commit cursor {} of group {}", offset, group, e);
        }
      }
    }
  }
}

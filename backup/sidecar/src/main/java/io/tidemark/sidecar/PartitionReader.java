package io.tidemark.sidecar;

import static com.google.common.base.Preconditions.checkState;

import io.tidemark.api.Change;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Lease;
import io.tidemark.api.feed.ChangeBatch;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.api.source.ChangeSource;
import io.tidemark.api.source.CommitReader;
import io.tidemark.api.source.SourceCommit;
import io.tidemark.api.source.SourceWatermark;
import io.tidemark.api.source.VersionRecords;
import io.tidemark.registry.timeline.Timeline;
import io.tidemark.registry.timeline.TimelinePage.Interval;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Turns the commits of one partition into changelog records. Not thread-safe.
 *
 * <p>Offsets are timestamps: {@code [first, last)} holds the commits above {@code first} up to
 * {@code last}. The records of an offset range depend only on the source and the timeline.
 */
final class PartitionReader implements AutoCloseable {
  /** Approximates the heap of a record beyond its key and value. */
  private static final int RECORD_OVERHEAD_BYTES = 100;

  private final Timeline timeline;
  private final int partition;
  private final KeyRange range;
  private final CommitReader commits;

  /** The commits up to this version are not returned. */
  private long version;

  private long nextOffset;
  private boolean hasReturnedCommit;

  PartitionReader(ChangeSource source, Timeline timeline, int partition, long firstOffset) {
    this.timeline = timeline;
    this.partition = partition;
    range = source.listPartitions().get(partition);
    Interval interval = timeline.readInterval(firstOffset);
    SourceWatermark start = interval.start();
    version = interval.getVersion(firstOffset);
    nextOffset = firstOffset;
    commits = source.openReader(partition, start);
  }

  boolean isAt(int expectedPartition, long offset) {
    return partition == expectedPartition && nextOffset == offset;
  }

  boolean shouldReopen() {
    return commits.shouldReopen();
  }

  /** Returns whole commits from the start of {@code offsets}, up to about {@code maxBytes}. */
  ChangeBatch readBatch(OffsetRange offsets, int maxBytes) {
    timeline.checkMapped(offsets.first());
    List<Change> changes = new ArrayList<>();
    long byteCount = 0;
    boolean wasConnected = hasReturnedCommit;
    while (nextOffset < offsets.last() && byteCount < maxBytes) {
      Interval interval = timeline.readInterval(nextOffset);
      checkState(
          interval.end().timestamp() > nextOffset, "offsets %s exceed the timeline", offsets);
      long untilTs = Math.min(interval.end().timestamp(), offsets.last());
      long untilVersion = interval.getVersion(untilTs);
      while (nextOffset < untilTs && byteCount < maxBytes) {
        // A store need not have a commit at each version, or in each partition.
        SourceCommit commit = readCommit(untilVersion);
        if (commit.version() > version) {
          byteCount += addRecords(commit, interval.getTimestamp(commit.version()), changes);
          version = commit.version();
        }
        nextOffset = version == untilVersion ? untilTs : interval.getTimestamp(version);
      }
      commits.checkWatermark(interval.getEndWatermark());
    }
    if (hasReturnedCommit && !wasConnected) {
      // The reader may have connected to a store that was replaced after these offsets were mapped.
      Timeline.checkOrigin(timeline.advanceTimeline(), offsets.first());
    }
    return new ChangeBatch(offsets.first(), nextOffset, changes, /* decisions= */ null);
  }

  /** Returns the next commit up to {@code untilVersion}, or else one without writes there. */
  private SourceCommit readCommit(long untilVersion) {
    Optional<SourceCommit> commit = commits.readCommit(untilVersion);
    while (commit.isPresent() && commit.get().version() <= version) {
      checkState(
          !hasReturnedCommit,
          "partition %s returned version %s after version %s",
          partition,
          commit.get().version(),
          version);
      commit = commits.readCommit(untilVersion);
    }
    hasReturnedCommit |= commit.isPresent();
    SourceCommit result = commit.orElse(new SourceCommit(untilVersion, Map.of()));
    checkState(
        result.version() <= untilVersion,
        "partition %s returned version %s; expected at most %s",
        partition,
        result.version(),
        untilVersion);
    return result;
  }

  /** Returns the approximate heap size of the added records. */
  private long addRecords(SourceCommit commit, long timestamp, List<Change> changes) {
    int firstIndex = changes.size();
    commit
        .writes()
        .forEach(
            (key, value) -> {
              checkState(
                  key.size() > 0 && range.contains(key),
                  "version %s of partition %s has a key that is empty or outside the partition",
                  commit.version(),
                  partition);
              Lease lease = Lease.ofId(commit.leaseIds().getOrDefault(key, 0L));
              changes.add(
                  new Change(key, timestamp, value.orElse(null), value.isPresent() ? lease : null));
            });
    if (range.encloses(VersionRecords.RANGE)) {
      changes.add(VersionRecords.createRecord(commit.version(), timestamp));
    }
    return changes.subList(firstIndex, changes.size()).stream()
        .mapToLong(change -> change.getLogicalBytes() + RECORD_OVERHEAD_BYTES)
        .sum();
  }

  @Override
  public void close() {
    commits.close();
  }
}

package io.tidemark.sidecar;

import static com.google.common.base.Preconditions.checkState;

import io.tidemark.api.GroupId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.feed.ChangeBatch;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.api.source.ChangeSource;
import io.tidemark.api.source.CommitReader;
import io.tidemark.api.source.SourceCommit;
import io.tidemark.api.source.SourceWatermark;
import io.tidemark.api.source.VersionRecords;
import io.tidemark.registry.timeline.Timeline;
import io.tidemark.registry.timeline.TimelinePage.Interval;
import java.util.Map;
import java.util.Optional;

/**
 * Turns the commits of one partition into changelog records. Not thread-safe.
 *
 * <p>Offsets are timestamps: {@code [first, last)} holds the commits above {@code first} up to
 * {@code last}. The records of an offset range depend only on the source and the timeline.
 */
final class PartitionReader implements StreamReader {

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

  @Override
  public boolean isAt(GroupId group, long offset) {
    return partition == PartitionAssignment.toPartition(group) && nextOffset == offset;
  }

  @Override
  public boolean shouldReopen() {
    return commits.shouldReopen();
  }

  @Override
  public ChangeBatch readBatch(OffsetRange offsets, int maxBytes) {
    timeline.checkMapped(offsets.first());
    var records = new CommitRecords(range);
    boolean wasConnected = hasReturnedCommit;
    while (nextOffset < offsets.last() && records.getHeapBytes() < maxBytes) {
      Interval interval = timeline.readInterval(nextOffset);
      checkState(
          interval.end().timestamp() > nextOffset, "offsets %s exceed the timeline", offsets);
      long untilTs = Math.min(interval.end().timestamp(), offsets.last());
      long untilVersion = interval.getVersion(untilTs);
      while (nextOffset < untilTs && records.getHeapBytes() < maxBytes) {
        // A store need not have a commit at each version, or in each partition.
        SourceCommit commit = readCommit(untilVersion);
        if (commit.version() > version) {
          long timestamp = interval.getTimestamp(commit.version());
          records.addCommit(commit, timestamp);
          if (range.encloses(VersionRecords.RANGE)) {
            records.addRecord(VersionRecords.createRecord(commit.version(), timestamp));
          }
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
    return records.toBatch(offsets.first(), nextOffset);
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

  @Override
  public void close() {
    commits.close();
  }
}

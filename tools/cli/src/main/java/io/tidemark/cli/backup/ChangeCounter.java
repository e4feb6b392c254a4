package io.tidemark.cli.backup;

import io.tidemark.api.Change;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.RangeDelete;
import io.tidemark.runtime.text.JsonTimestamp;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Consumer;

/**
 * Counts writes, which arrive in commit order, in intervals that are aligned to the Unix epoch. It
 * cannot count transactions, because several can have one commit timestamp.
 */
final class ChangeCounter {
  record Counts(
      String startTime, @JsonTimestamp long firstCommitTs, long putCount, long deleteCount) {}

  private final long intervalMillis;
  private final Consumer<Counts> consumer;
  private long firstCommitTs;
  private long putCount;
  private long deleteCount;

  /** {@code consumer} receives each interval that has a write. */
  ChangeCounter(Duration interval, Consumer<Counts> consumer) {
    this.intervalMillis = interval.toMillis();
    this.consumer = consumer;
  }

  /** Counts a merge record as a put. */
  void addChange(Change change) {
    addWrite(change.commitTs(), /* isDelete= */ change.value() == null);
  }

  /** Counts one delete, because the number of erased keys is unknown. */
  void addRangeDelete(RangeDelete delete) {
    addWrite(delete.commitTs(), /* isDelete= */ true);
  }

  private void addWrite(long commitTs, boolean isDelete) {
    if (getStartMillis(commitTs) != getStartMillis(firstCommitTs)) {
      finishInterval();
    }
    if (putCount + deleteCount == 0) {
      firstCommitTs = commitTs;
    }
    if (isDelete) {
      deleteCount++;
    } else {
      putCount++;
    }
  }

  void finishInterval() {
    if (putCount + deleteCount > 0) {
      String startTime = Instant.ofEpochMilli(getStartMillis(firstCommitTs)).toString();
      consumer.accept(new Counts(startTime, firstCommitTs, putCount, deleteCount));
    }
    putCount = 0;
    deleteCount = 0;
  }

  private long getStartMillis(long timestamp) {
    return Timestamps.toMillis(timestamp) / intervalMillis * intervalMillis;
  }
}

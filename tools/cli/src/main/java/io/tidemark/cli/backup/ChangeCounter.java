package io.tidemark.cli.backup;

import io.tidemark.api.Change;
import io.tidemark.api.Timestamps;
import io.tidemark.runtime.text.JsonTimestamp;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Consumer;

/** Counts writes, which arrive in commit order, in intervals that are aligned to the Unix epoch. */
final class ChangeCounter {
  record Counts(
      String startTime,
      @JsonTimestamp long firstCommitTs,
      long transactionCount,
      long putCount,
      long deleteCount) {}

  private final long intervalMillis;
  private final Consumer<Counts> consumer;
  private long firstCommitTs;
  private long lastCommitTs;
  private long transactionCount;
  private long putCount;
  private long deleteCount;

  /** {@code consumer} receives each interval that has a write. */
  ChangeCounter(Duration interval, Consumer<Counts> consumer) {
    this.intervalMillis = interval.toMillis();
    this.consumer = consumer;
  }

  void addChange(Change change) {
    if (getStartMillis(change.commitTs()) != getStartMillis(firstCommitTs)) {
      finishInterval();
      firstCommitTs = change.commitTs();
    }
    if (change.commitTs() != lastCommitTs) {
      lastCommitTs = change.commitTs();
      transactionCount++;
    }
    if (change.value() == null) {
      deleteCount++;
    } else {
      putCount++;
    }
  }

  void finishInterval() {
    if (transactionCount > 0) {
      String startTime = Instant.ofEpochMilli(getStartMillis(firstCommitTs)).toString();
      consumer.accept(
          new Counts(startTime, firstCommitTs, transactionCount, putCount, deleteCount));
    }
    transactionCount = 0;
    putCount = 0;
    deleteCount = 0;
  }

  private long getStartMillis(long timestamp) {
    return Timestamps.toMillis(timestamp) / intervalMillis * intervalMillis;
  }
}

package io.tidemark.restore.standby;

import io.prometheus.metrics.core.metrics.Counter;
import io.tidemark.api.Change;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.restore.StandbyStore;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** Writes the changes of one period to the groups, in batches of bounded size. */
record ShareWriter(StandbyStore target, StandbyStore.Standby standby) {
  /** The writes in memory, which the groups store in parallel. */
  private static final long MAX_BATCH_BYTES = 16 << 20;

  private static final int CHANGE_OVERHEAD_BYTES = 128;
  private static final Counter RECORDS =
      Counter.builder()
          .name("tidemark_standby_written_records_total")
          .help("Records that this node has read from a backup and written to the standby.")
          .register();

  /** {@code changes} are all those of {@code ranges}, ordered by key, and then oldest first. */
  void writeShare(KeyRanges ranges, long afterTs, long untilTs, Iterator<Change> changes) {
    KeyRanges remaining = ranges;
    List<Change> batch = new ArrayList<>();
    long batchBytes = 0;
    while (changes.hasNext()) {
      Change change = changes.next();
      if (batchBytes >= MAX_BATCH_BYTES) {
        // The key of change can have versions in both batches, so its range completes later.
        int splitIndex = findFirstVersion(batch, change.key());
        KeyRanges rest = remaining.intersect(new KeyRange(change.key(), Key.MAXIMUM));
        writeBatch(remaining.subtract(rest), afterTs, untilTs, batch.subList(0, splitIndex));
        if (splitIndex < batch.size()) {
          writeBatch(
              KeyRanges.of(KeyRange.ofKey(change.key())),
              afterTs,
              afterTs,
              batch.subList(splitIndex, batch.size()));
        }
        remaining = rest;
        batch = new ArrayList<>();
        batchBytes = 0;
      }
      batch.add(change);
      batchBytes += change.getLogicalBytes() + CHANGE_OVERHEAD_BYTES;
    }
    writeBatch(remaining, afterTs, untilTs, batch);
  }

  /** Returns the index from which {@code batch} has only versions of {@code key}. */
  private static int findFirstVersion(List<Change> batch, Key key) {
    int index = batch.size();
    while (index > 0 && batch.get(index - 1).key().equals(key)) {
      index--;
    }
    return index;
  }

  private void writeBatch(KeyRanges ranges, long afterTs, long untilTs, List<Change> changes) {
    target.writeChanges(standby, new StandbyStore.Batch(ranges, afterTs, untilTs, changes));
    RECORDS.inc(changes.size());
  }
}

package io.tidemark.sidecar;

import static com.google.common.base.Preconditions.checkState;

import io.tidemark.api.Change;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Lease;
import io.tidemark.api.feed.ChangeBatch;
import io.tidemark.api.feed.RangeDelete;
import io.tidemark.api.source.SourceCommit;
import java.util.ArrayList;
import java.util.List;

/** Collects the changelog records of the commits of one key range. Not thread-safe. */
final class CommitRecords {
  /** Approximates the heap of a record beyond its key and value. */
  private static final int RECORD_OVERHEAD_BYTES = 100;

  private final KeyRange range;
  private final List<Change> changes = new ArrayList<>();
  private final List<RangeDelete> rangeDeletes = new ArrayList<>();
  private long heapBytes;

  CommitRecords(KeyRange range) {
    this.range = range;
  }

  void addCommit(SourceCommit commit, long timestamp) {
    commit
        .writes()
        .forEach(
            (key, value) -> {
              Lease lease = Lease.ofId(commit.leaseIds().getOrDefault(key, 0L));
              addWrite(
                  commit.version(),
                  new Change(key, timestamp, value.orElse(null), value.isPresent() ? lease : null));
            });
    commit
        .merges()
        .forEach(
            (key, merge) ->
                addWrite(
                    commit.version(),
                    Change.ofMerge(key, timestamp, merge.operator(), merge.operand())));
    for (KeyRange deleted : commit.deletedRanges()) {
      checkState(
          range.encloses(deleted),
          "version %s deletes a range that exceeds its partition or shard",
          commit.version());
      rangeDeletes.add(new RangeDelete(deleted, timestamp));
      heapBytes += deleted.startKey().size() + deleted.endKey().size() + RECORD_OVERHEAD_BYTES;
    }
  }

  void addWrite(long version, Change change) {
    checkState(
        change.key().size() > 0 && range.contains(change.key()),
        "version %s has a key that is empty or outside the partition or shard",
        version);
    addRecord(change);
  }

  void addRecord(Change change) {
    changes.add(change);
    heapBytes += change.getLogicalBytes() + RECORD_OVERHEAD_BYTES;
  }

  long getHeapBytes() {
    return heapBytes;
  }

  ChangeBatch toBatch(long firstOffset, long nextOffset) {
    return new ChangeBatch(firstOffset, nextOffset, changes, /* decisions= */ null, rangeDeletes);
  }
}

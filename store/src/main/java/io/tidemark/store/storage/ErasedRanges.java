package io.tidemark.store.storage;

import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The ranges of one table whose files can be deleted without a compaction.
 *
 * <p>Invariant: nothing has been written to such a range since it was erased. Deleting a file also
 * hides its rows from older snapshots, so it waits until none is open. Only the writing thread may
 * call the methods about ranges, and no snapshot may be opened meanwhile.
 */
final class ErasedRanges {
  private final List<KeyRange> ranges = new ArrayList<>();
  private final AtomicInteger snapshotCount = new AtomicInteger();

  void addRanges(List<KeyRange> erasedRanges) {
    ranges.addAll(erasedRanges);
  }

  void recordWrite(Key key) {
    if (!ranges.isEmpty()) {
      ranges.removeIf(range -> range.contains(key));
    }
  }

  void recordWrite(KeyRange writtenRange) {
    ranges.removeIf(writtenRange::overlaps);
  }

  void addSnapshot() {
    snapshotCount.incrementAndGet();
  }

  void removeSnapshot() {
    snapshotCount.decrementAndGet();
  }

  /** Returns and forgets the ranges whose files can be deleted now. */
  List<KeyRange> takeRanges() {
    if (ranges.isEmpty() || snapshotCount.get() > 0) {
      return List.of();
    }
    List<KeyRange> result = List.copyOf(ranges);
    ranges.clear();
    return result;
  }

  void clearRanges() {
    ranges.clear();
  }
}

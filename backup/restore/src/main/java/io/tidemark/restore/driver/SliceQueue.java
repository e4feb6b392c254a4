package io.tidemark.restore.driver;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import java.util.Comparator;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The slices that remain to be loaded, by the worker that leads their group. A worker that is well
 * ahead of another, or has finished, steals its slices, because the slowest machine would otherwise
 * set the duration. Thread-safe.
 */
final class SliceQueue<W> {
  /** Bounds the files that wait in a leader's heap. */
  private static final int MAX_STOLEN_PER_LEADER = 8;

  /** The lead in slices that is worth the extra transfer of a stolen slice's files. */
  private static final int MIN_STEALING_LEAD = 4;

  private record Assignment<W>(W leader, Slice slice) {}

  private final ListMultimap<W, Slice> slicesByLeader;
  private final Multiset<W> stolenCounts = HashMultiset.create();

  SliceQueue(ListMultimap<W, Slice> slicesByLeader) {
    this.slicesByLeader = LinkedListMultimap.create(slicesByLeader);
  }

  /** Passes slices for {@code worker} to {@code loader}, one at a time, until none is available. */
  void drainSlices(W worker, Consumer<Slice> loader) {
    for (var next = takeSlice(worker); next.isPresent(); next = takeSlice(worker)) {
      loader.accept(next.get().slice());
      finishSlice(worker, next.get().leader());
    }
  }

  /** Makes every {@link #drainSlices} return after its current slice. */
  synchronized void clearSlices() {
    slicesByLeader.clear();
  }

  private synchronized Optional<Assignment<W>> takeSlice(W worker) {
    int ownCount = slicesByLeader.get(worker).size();
    Optional<W> busiestLeader =
        slicesByLeader.keySet().stream()
            .filter(leader -> stolenCounts.count(leader) < MAX_STOLEN_PER_LEADER)
            .max(Comparator.comparingInt(slicesByLeader.keys()::count))
            .filter(
                leader ->
                    ownCount == 0
                        || slicesByLeader.get(leader).size() >= ownCount + MIN_STEALING_LEAD);
    busiestLeader.ifPresent(stolenCounts::add);
    W leader = busiestLeader.orElse(worker);
    return slicesByLeader.containsKey(leader)
        ? Optional.of(new Assignment<>(leader, slicesByLeader.get(leader).removeFirst()))
        : Optional.empty();
  }

  private synchronized void finishSlice(W worker, W leader) {
    if (!worker.equals(leader)) {
      stolenCounts.remove(leader);
    }
  }
}

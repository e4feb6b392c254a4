package io.tidemark.testkit.bench.advancer;

import io.tidemark.api.GroupId;
import io.tidemark.api.feed.Dependency;
import io.tidemark.api.feed.DependencyCheck;
import io.tidemark.api.feed.Lineage;
import io.tidemark.api.feed.Watermark;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The recent transactions between the groups of a {@link SyntheticStore}. The partners of a group
 * are uniformly random, and are generated on demand from a seed, so that memory does not grow with
 * the square of the group count. Queries may be concurrent with each other.
 */
final class TransactionHistory {
  /** {@code lineages} is indexed by group ID - 1, and has the positions before the transactions. */
  private record Flush(long closedTs, List<Lineage> lineages) {}

  private final Deque<Flush> flushes = new ArrayDeque<>();
  private final int partnersPerFlush;

  TransactionHistory(int partnersPerFlush) {
    this.partnersPerFlush = partnersPerFlush;
  }

  void addFlush(long closedTs, List<Lineage> lineages) {
    flushes.addFirst(new Flush(closedTs, lineages));
  }

  /** Drops the transactions that a task with the hold time {@code holdTs} no longer needs. */
  void dropFlushesUpTo(long holdTs) {
    flushes.removeIf(flush -> flush.closedTs() <= holdTs);
  }

  /** Returns {@code watermark} as an agent reports it after a request for {@code listingTs}. */
  Watermark addDependencies(Watermark watermark, long listingTs) {
    long firstTs = flushes.getLast().lineages().getFirst().closedTs();
    return listingTs < firstTs
        ? watermark.withDependencies(
            List.of(), new DependencyCheck(0, firstTs, flushes.getFirst().closedTs()))
        : watermark
            .withDependencies(listDependencies(watermark.group()), DependencyCheck.NONE)
            .omitDependenciesAfter(listingTs);
  }

  /** Returns the last dependency of {@code group} on each of its partners. */
  private List<Dependency> listDependencies(GroupId group) {
    List<Dependency> dependencies = new ArrayList<>();
    var listedIndexes = new BitSet();
    listedIndexes.set(group.value() - 1);
    for (Flush flush : flushes) {
      var random = new SplittableRandom(flush.closedTs() * 31 + group.value());
      for (int count = 0; count < partnersPerFlush; count++) {
        int index = random.nextInt(flush.lineages().size());
        if (!listedIndexes.get(index)) {
          listedIndexes.set(index);
          Lineage lineage = flush.lineages().get(index);
          var epoch =
              new Dependency.GroupEpoch(new GroupId(index + 1), lineage.epochs().getLast().id());
          dependencies.add(
              new Dependency(epoch, lineage.index(), lineage.closedTs(), flush.closedTs()));
        }
      }
    }
    return dependencies;
  }
}

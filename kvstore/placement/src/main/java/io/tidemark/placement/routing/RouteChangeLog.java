package io.tidemark.placement.routing;

import io.tidemark.api.proto.RouteVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The recent changes of one routing table, numbered consecutively. Not thread-safe. */
final class RouteChangeLog<C> {
  private final long epoch;
  private final int minRetainedCount;
  private final List<C> changes = new ArrayList<>();
  private long nextSequence;

  RouteChangeLog(long epoch, int minRetainedCount) {
    this.epoch = epoch;
    this.minRetainedCount = minRetainedCount;
  }

  RouteVersion getVersion() {
    return RouteVersion.newBuilder().setEpoch(epoch).setSequence(nextSequence).build();
  }

  void appendChange(C change) {
    if (changes.size() == 2 * minRetainedCount) {
      changes.subList(0, minRetainedCount).clear();
    }
    changes.add(change);
    nextSequence++;
  }

  /** Returns the changes after {@code version}, or empty if this log does not have them all. */
  Optional<List<C>> findChangesSince(RouteVersion version) {
    long count = nextSequence - version.getSequence();
    if (version.getEpoch() != epoch || count < 0 || count > changes.size()) {
      return Optional.empty();
    }
    return Optional.of(List.copyOf(changes.subList(changes.size() - (int) count, changes.size())));
  }
}

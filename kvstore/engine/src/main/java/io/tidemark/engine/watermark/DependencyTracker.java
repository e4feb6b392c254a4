package io.tidemark.engine.watermark;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.primitives.Longs;
import io.tidemark.api.feed.Dependency;
import io.tidemark.api.proto.LogPosition;
import io.tidemark.engine.mvcc.GroupTimestamps;
import io.tidemark.engine.proto.GroupSnapshot;
import java.util.List;

/**
 * Keeps, for each leader epoch of each group, the last entry on which this group's entries rely,
 * and each earlier one that is needed for longer. No result of a command depends on them.
 */
public final class DependencyTracker {
  private final GroupTimestamps timestamps;
  private final ListMultimap<Dependency.GroupEpoch, Dependency> dependencies =
      MultimapBuilder.linkedHashKeys().arrayListValues(1).build();

  public DependencyTracker(GroupTimestamps timestamps, GroupSnapshot snapshot) {
    this.timestamps = timestamps;
    snapshot.getDependenciesList().stream()
        .map(Dependency::fromMessage)
        .forEach(this::mergeDependency);
  }

  /** Records that a command about the time {@code timestamp} relies on {@code position}. */
  public void recordDependency(LogPosition position, long timestamp) {
    if (position.getIndex() > 0) {
      // A checkpoint above both closed timestamps needs a later report of both groups.
      long lastTs = Longs.max(timestamp, timestamps.getClosedTs() + 1, position.getClosedTs() + 1);
      mergeDependency(Dependency.of(position, lastTs));
    }
  }

  /** Drops the dependencies that no task needs. */
  public void dropExpiredDependencies() {
    dependencies
        .values()
        .removeIf(dependency -> dependency.lastTs() <= timestamps.getRetentionTs());
  }

  List<Dependency> listDependencies() {
    return List.copyOf(dependencies.values());
  }

  public void saveState(GroupSnapshot.Builder snapshot) {
    dependencies.values().forEach(dependency -> snapshot.addDependencies(dependency.toMessage()));
  }

  /**
   * In the list of an epoch, the indexes fall and {@code lastTs} rises. An intact entry must not
   * extend the dependency on a later, lost one, which would fail a task that starts after the loss.
   */
  private void mergeDependency(Dependency dependency) {
    List<Dependency> known = dependencies.get(dependency.epoch());
    Dependency merged = dependency;
    while (!known.isEmpty() && known.getLast().index() <= dependency.index()) {
      merged = merged.mergeWith(known.removeLast());
    }
    if (known.isEmpty() || known.getLast().lastTs() < merged.lastTs()) {
      known.add(merged);
    }
  }
}

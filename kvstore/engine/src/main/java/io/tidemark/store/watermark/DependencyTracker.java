package io.tidemark.store.watermark;

import com.google.common.primitives.Longs;
import io.tidemark.api.feed.Dependency;
import io.tidemark.api.proto.LogPosition;
import io.tidemark.store.mvcc.GroupTimestamps;
import io.tidemark.store.proto.GroupSnapshot;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps, for each leader epoch of each group, the last entry on which this group's entries rely. No
 * result of a command depends on it.
 */
public final class DependencyTracker {
  private final GroupTimestamps timestamps;
  private final Map<Dependency.GroupEpoch, Dependency> dependencies = new LinkedHashMap<>();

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

  private void mergeDependency(Dependency dependency) {
    dependencies.merge(dependency.epoch(), dependency, Dependency::mergeWith);
  }
}

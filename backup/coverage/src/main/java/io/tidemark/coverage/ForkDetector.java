package io.tidemark.coverage;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import io.tidemark.api.GroupId;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.Lineage;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Detects that a group has lost committed entries, so that its changelog no longer continues the
 * one in backup storage. Lineages may arrive in any order. Not thread-safe.
 */
public final class ForkDetector {
  /** A loss of entries in {@code group}. Only times up to {@code lastValidTs} precede it. */
  public record Fork(GroupId group, long lastValidTs) {
    public String describeCause() {
      return "the changelog of group %s forked after %s, because a majority of its replicas lost committed entries"
          .formatted(group, Timestamps.format(lastValidTs));
    }
  }

  private final Map<GroupId, Lineage> longestLineages = new HashMap<>();
  private @Nullable Fork earliestFork;

  public void recordLineage(GroupId group, Lineage lineage) {
    Lineage longest = longestLineages.getOrDefault(group, Lineage.UNTRACKED);
    if (lineage.conflictsWith(longest)) {
      long lastValidTs = Math.min(lineage.closedTs(), longest.closedTs());
      if (earliestFork == null || lastValidTs < earliestFork.lastValidTs()) {
        earliestFork = new Fork(group, lastValidTs);
      }
    } else if (lineage.isTracked() && lineage.index() > longest.index()) {
      longestLineages.put(group, lineage);
    }
  }

  public Optional<Fork> findFork() {
    return Optional.ofNullable(earliestFork);
  }

  /** Returns the lineages that a successor must record to continue the detection. */
  public Map<GroupId, Lineage> exportLineages() {
    return ImmutableSortedMap.copyOf(
        Maps.transformValues(longestLineages, Lineage::dropEarlierEpochs));
  }
}

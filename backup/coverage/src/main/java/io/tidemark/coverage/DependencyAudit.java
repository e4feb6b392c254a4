package io.tidemark.coverage;

import io.tidemark.api.GroupId;
import io.tidemark.api.feed.DependencyCheck;
import io.tidemark.api.feed.Watermark;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Tells whether the {@link ForkDetector} has received every dependency that can reveal a loss.
 *
 * <p>A group keeps a dependency until a published checkpoint has passed it, so its latest watermark
 * accounts for all earlier ones. Watermarks may arrive in any order. Not thread-safe.
 */
public final class DependencyAudit {
  private record GroupState(long index, long closedTs, DependencyCheck check) {}

  private final Map<GroupId, GroupState> latestStates = new HashMap<>();

  /** By the timestamp that announces a rejoin, the group's last reported time before it, or 0. */
  private final Map<Long, Long> intactTsByRejoinTs = new HashMap<>();

  private long lastRejoinTs;
  private long retentionTs;

  void recordWatermark(Watermark watermark) {
    DependencyCheck check = watermark.dependencyCheck();
    GroupState known = latestStates.get(watermark.group());
    lastRejoinTs = Math.max(lastRejoinTs, check.rejoinTs());
    retentionTs = Math.max(retentionTs, watermark.retentionTs());
    if (check.rejoinTs() > (known == null ? 0 : known.check().rejoinTs())) {
      intactTsByRejoinTs.merge(check.rejoinTs(), known == null ? 0 : known.closedTs(), Math::min);
    }
    long index = watermark.lineage().index();
    if (known == null || index >= known.index()) {
      latestStates.put(
          watermark.group(), new GroupState(index, watermark.lineage().closedTs(), check));
    }
  }

  /** Returns a timestamp after the last leaderless rejoin that any group has reported, or 0. */
  public long getLastRejoinTs() {
    return lastRejoinTs;
  }

  /**
   * Returns a group whose latest watermark omits a dependency of a time after {@code baselineTs} on
   * an entry up to {@code listingTs}.
   */
  public Optional<GroupId> findIncompleteGroup(long listingTs, long baselineTs) {
    if (listingTs == 0) {
      return Optional.empty();
    }
    return latestStates.entrySet().stream()
        .filter(entry -> entry.getValue().check().omitsDependency(listingTs, baselineTs))
        .map(Map.Entry::getKey)
        .findAny();
  }

  /**
   * Returns the earliest time after which an omitted dependency could reveal a fork, for a reader
   * that does not know the published checkpoint. No retention timestamp exceeds that checkpoint.
   */
  public OptionalLong findFirstUncheckedTs() {
    return intactTsByRejoinTs.entrySet().stream()
        .flatMapToLong(
            rejoin -> {
              long intactTs = Math.max(rejoin.getValue(), retentionTs);
              return latestStates.values().stream()
                  .map(GroupState::check)
                  .filter(check -> check.omitsDependency(rejoin.getKey(), intactTs))
                  .mapToLong(check -> Math.max(check.firstOmittedTs(), intactTs));
            })
        .min();
  }
}

package io.tidemark.replication;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.google.common.collect.Maps;
import io.tidemark.replication.transport.PeerResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * A leader's view of which followers could take over at once. It compares applied indexes, because
 * a restarted follower has the whole log long before it has replayed it. Thread-safe.
 */
final class FollowerTracker {
  static final long MAX_CAUGHT_UP_LAG_ENTRIES = 32;

  /**
   * How long a follower that is behind may be silent. A new snapshot would replace files that it
   * has downloaded, so a pause or a restart must not cause one.
   */
  private static final int LAGGING_SILENCE_TIMEOUTS = 30;

  private final LongSupplier leaderAppliedIndex;
  private final Duration responseTimeout;
  private final Map<String, Observation> observations = new ConcurrentHashMap<>();

  private record Observation(
      long timeNanos,
      long term,
      OptionalLong appliedIndex,
      boolean isCaughtUp,
      boolean isInstallingSnapshot) {}

  FollowerTracker(LongSupplier leaderAppliedIndex, Duration responseTimeout) {
    this.leaderAppliedIndex = leaderAppliedIndex;
    this.responseTimeout = responseTimeout;
  }

  void recordResponse(String node, PeerResponse response) {
    if (response.message() instanceof AppendEntriesResponse message) {
      boolean isCaughtUp =
          response.appliedIndex().isPresent()
              && leaderAppliedIndex.getAsLong() - response.appliedIndex().getAsLong()
                  <= MAX_CAUGHT_UP_LAG_ENTRIES;
      observations.put(
          node,
          new Observation(
              System.nanoTime(),
              message.getTerm(),
              response.appliedIndex(),
              isCaughtUp,
              response.isInstallingSnapshot()));
    }
  }

  boolean isCaughtUp(String node) {
    Observation observation = observations.get(node);
    return observation != null && isRecent(observation) && observation.isCaughtUp();
  }

  boolean isUnresponsive(String node) {
    Observation observation = observations.get(node);
    return observation == null || !isRecent(observation);
  }

  /** Returns the followers that answer in {@code term} and have applied entry {@code index}. */
  List<String> listFollowersAt(long term, long index) {
    return List.copyOf(
        Maps.filterValues(
                observations,
                observation ->
                    isRecent(observation)
                        && observation.term() == term
                        && observation.appliedIndex().stream()
                            .anyMatch(applied -> applied >= index))
            .keySet());
  }

  /** Returns whether a follower was behind lately, so that it still needs older entries. */
  boolean hasLaggingFollower() {
    return observations.values().stream()
        .anyMatch(
            observation ->
                !observation.isCaughtUp()
                    && isYoungerThan(
                        observation, responseTimeout.multipliedBy(LAGGING_SILENCE_TIMEOUTS)));
  }

  boolean hasInstallingFollower() {
    return observations.values().stream()
        .anyMatch(observation -> isRecent(observation) && observation.isInstallingSnapshot());
  }

  /** Returns the lowest applied index of the leader and of the followers that answer with one. */
  long getMinimumAppliedIndex() {
    return observations.values().stream()
        .filter(this::isRecent)
        .flatMapToLong(observation -> observation.appliedIndex().stream())
        .reduce(leaderAppliedIndex.getAsLong(), Math::min);
  }

  private boolean isRecent(Observation observation) {
    return isYoungerThan(observation, responseTimeout);
  }

  private static boolean isYoungerThan(Observation observation, Duration age) {
    return System.nanoTime() - observation.timeNanos() < age.toNanos();
  }
}

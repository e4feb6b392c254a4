package io.tidemark.metadata.server;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import io.tidemark.metadata.server.PeerMessages.FollowerRun;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What one metadata server knows of the runs of the others. A run that has lost its address is
 * superseded, and never gets the address back. Thread-safe.
 */
final class PeerRuns {
  /** Keeps a report within the 64 KiB of a message while a server restarts again and again. */
  static final int MAX_REPORTED_RUNS_PER_SERVER = 100;

  private final IntConsumer disconnector;
  private final Map<Integer, UUID> lastRunIdsByServer = new HashMap<>();
  private final Map<Integer, Queue<UUID>> earlierRunIdsByServer = new HashMap<>();
  private final Map<UUID, Integer> serverIdsByFollowerRun = new HashMap<>();

  /** Includes those that followers have reported. */
  private final Set<UUID> supersededRunIds = new HashSet<>();

  /** {@code disconnector} gets the ID of a server whose connection may be a superseded run's. */
  PeerRuns(IntConsumer disconnector) {
    this.disconnector = disconnector;
  }

  /** Records the run at the address of {@code serverId}, and returns that server's latest run. */
  synchronized UUID recordRun(int serverId, UUID foundRunId) {
    UUID lastRunId = lastRunIdsByServer.putIfAbsent(serverId, foundRunId);
    if (lastRunId == null) {
      return foundRunId;
    }
    if (lastRunId.equals(foundRunId) || supersededRunIds.contains(foundRunId)) {
      return lastRunId;
    }
    lastRunIdsByServer.put(serverId, foundRunId);
    earlierRunIdsByServer
        .computeIfAbsent(serverId, _ -> EvictingQueue.create(MAX_REPORTED_RUNS_PER_SERVER))
        .add(lastRunId);
    supersededRunIds.add(lastRunId);
    serverIdsByFollowerRun.remove(lastRunId);
    disconnector.accept(serverId);
    return foundRunId;
  }

  synchronized @Nullable UUID findLastRunId(int serverId) {
    return lastRunIdsByServer.get(serverId);
  }

  /** Returns the latest runs that this server has itself seen to lose their address. */
  synchronized Set<UUID> listSupersededRunIds() {
    return ImmutableSet.copyOf(Iterables.concat(earlierRunIdsByServer.values()));
  }

  /**
   * Disconnects the followers that {@code follower} knows to be superseded. Returns false if it is
   * superseded itself.
   */
  synchronized boolean admitFollower(int serverId, FollowerRun follower) {
    supersededRunIds.addAll(follower.supersededRunIds());
    for (UUID runId : follower.supersededRunIds()) {
      Integer supersededServerId = serverIdsByFollowerRun.remove(runId);
      if (supersededServerId != null) {
        disconnector.accept(supersededServerId);
      }
    }
    if (supersededRunIds.contains(follower.runId())) {
      return false;
    }
    serverIdsByFollowerRun.put(follower.runId(), serverId);
    return true;
  }
}

package io.tidemark.placement;

import io.tidemark.api.UnavailableException;
import io.tidemark.metadata.topology.Member;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.metadata.topology.Membership;
import io.tidemark.metadata.watchdog.NodeSample;
import io.tidemark.placement.timestamp.ClockComparison;
import io.tidemark.runtime.rpc.ChannelPool;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Probes whether this placement server could perform the duties of the leader. Thread-safe. */
final class PlacementHealthChecks {
  private static final String TIMESTAMP_CHECK = "issue timestamps";

  /** One reachable node suffices, because it relays the calls of the others. */
  private static final String ROUTING_CHECK = "reach a node";

  private final Membership membership;
  private final ChannelPool channels;
  private volatile ClockComparison clocks = new ClockComparison(Map.of());
  private volatile boolean isPartitioned;

  /** Blocks for up to a second, so that the first term already knows the nodes' clocks. */
  PlacementHealthChecks(Membership membership, ChannelPool channels) {
    this.membership = membership;
    this.channels = channels;
    pingNodes(membership.readMembers(MemberRole.NODE));
  }

  /** Calls the nodes, and returns the error of each duty that fails. */
  Map<String, String> probeDuties() {
    pingNodes(membership.getCachedMembers(MemberRole.NODE));
    return listErrors();
  }

  /** Never blocks. */
  Set<String> listStalledChecks() {
    return listErrors().keySet();
  }

  /**
   * Throws if this server's clock disagrees with a majority of the nodes. A bound from a clock that
   * is ahead would make every successor wait for it. Never blocks.
   */
  void checkClock() {
    Optional<String> error = findClockError();
    if (error.isPresent()) {
      throw new UnavailableException("this server issues no timestamps because " + error.get());
    }
  }

  private Optional<String> findClockError() {
    return clocks.findDisagreement(Instant.now(), System.nanoTime());
  }

  private void pingNodes(List<Member> nodes) {
    var comparison = new ClockComparison(NodeSample.pingNodes(nodes, channels));
    isPartitioned = comparison.readings().isEmpty() && !nodes.isEmpty();

    if (!comparison.readings().isEmpty()) {
      clocks = comparison;
    }
  }

  private Map<String, String> listErrors() {
    Map<String, String> errors = new HashMap<>();
    findClockError().ifPresent(error -> errors.put(TIMESTAMP_CHECK, error));
    if (isPartitioned) {
      errors.put(ROUTING_CHECK, "none answers");
    }
    return errors;
  }
}

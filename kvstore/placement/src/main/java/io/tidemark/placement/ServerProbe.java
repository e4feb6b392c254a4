package io.tidemark.placement;

import com.google.common.base.Strings;
import io.grpc.Channel;
import io.grpc.StatusRuntimeException;
import io.tidemark.api.proto.CheckDiskRequest;
import io.tidemark.api.proto.FleetStatus;
import io.tidemark.api.proto.PlacementGrpc;
import io.tidemark.metadata.topology.Member;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.metadata.topology.Membership;
import io.tidemark.runtime.concurrent.ConcurrentCalls;
import io.tidemark.runtime.rpc.ChannelPool;
import io.tidemark.runtime.rpc.ClockProbe;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Finds the faults of placement servers and coordinators, including standbys. Thread-safe. */
record ServerProbe(Membership membership, ChannelPool channels) {
  /** Half of the time for which a client waits for the leader. */
  private static final Duration TIMEOUT = Duration.ofMillis(1500);

  /** Calls all servers at once. */
  FleetStatus checkServers() {
    List<Member> servers =
        Stream.of(MemberRole.PLACEMENT, MemberRole.COORDINATOR)
            .flatMap(role -> membership.getCachedMembers(role).stream())
            .toList();
    Map<String, String> faults = new ConcurrentHashMap<>();
    ConcurrentCalls.runAll(
        servers,
        Math.max(1, servers.size()),
        server -> findFault(server).ifPresent(fault -> faults.put(server.name(), fault)));
    return FleetStatus.newBuilder().putAllServerFaults(faults).build();
  }

  private Optional<String> findFault(Member server) {
    Channel channel = channels.getChannel(server.name(), server.address());
    Optional<String> noResponse =
        Optional.of(
            "does not answer at %s; it is stopped or cut off, or another process has that address"
                .formatted(server.address()));
    if (server.role() != MemberRole.PLACEMENT) {
      return ClockProbe.readClock(channel, TIMEOUT).isPresent() ? Optional.empty() : noResponse;
    }
    try {
      String error =
          PlacementGrpc.newBlockingStub(channel)
              .withDeadlineAfter(TIMEOUT)
              .checkDisk(CheckDiskRequest.getDefaultInstance())
              .getError();
      return Optional.ofNullable(Strings.emptyToNull(error)).map("its disk fails: "::concat);
    } catch (StatusRuntimeException _) {
      return noResponse;
    }
  }
}

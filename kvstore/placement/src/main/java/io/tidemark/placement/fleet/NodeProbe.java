package io.tidemark.placement.fleet;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toUnmodifiableMap;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.UncheckedExecutionException;
import io.tidemark.api.GroupId;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.NodeAdminGrpc;
import io.tidemark.api.proto.PingNodeRequest;
import io.tidemark.api.proto.PingNodeResponse;
import io.tidemark.api.proto.TransferLeaderRequest;
import io.tidemark.metadata.topology.Member;
import io.tidemark.runtime.rpc.ChannelPool;
import io.tidemark.runtime.rpc.RpcErrors;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Future;

/**
 * Calls the nodes. A ping detects a killed or frozen one before its session expires. Thread-safe.
 */
record NodeProbe(ChannelPool channels) {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(10);

  /**
   * Calls all {@code nodes} in parallel. Returns each one's answer by name, or empty without one.
   */
  Map<String, Optional<PingNodeResponse>> pingNodes(List<Member> nodes) {
    return pingNodes(nodes, PingNodeRequest.getDefaultInstance());
  }

  Map<String, Optional<PingNodeResponse>> pingNodes(List<Member> nodes, PingNodeRequest request) {
    return Maps.toMap(nodes, node -> createStub(node, TIMEOUT).pingNode(request))
        .entrySet()
        .stream()
        .collect(
            toUnmodifiableMap(
                entry -> entry.getKey().name(), entry -> awaitAnswer(entry.getValue())));
  }

  /** Transfers {@code group} from its slow leader, if the successor wins a trial election. */
  void relieveLeader(GroupId group, Member leader, Member successor, boolean isOverloaded) {
    var offer = PingNodeRequest.newBuilder().setOfferedGroup(group.value()).build();
    String reason =
        awaitAnswer(createStub(successor, TRANSFER_TIMEOUT).pingNode(offer))
            .map(PingNodeResponse::getIneligibilityReason)
            .orElse("it did not answer");
    if (!reason.isEmpty()) {
      throw new UnavailableException("the successor cannot take over: " + reason);
    }
    var transfer =
        TransferLeaderRequest.newBuilder()
            .setGroup(group.value())
            .setTargetNode(successor.name())
            .setIsOverloaded(isOverloaded)
            .build();
    try {
      var response = createStub(leader, TRANSFER_TIMEOUT).transferLeader(transfer);
      if (requireNonNull(Futures.getUnchecked(response)).hasRedirect()) {
        throw new UnavailableException("node '%s' no longer leads".formatted(leader.name()));
      }
    } catch (UncheckedExecutionException e) {
      throw RpcErrors.fromThrowable(e);
    }
  }

  private NodeAdminGrpc.NodeAdminFutureStub createStub(Member node, Duration timeout) {
    return NodeAdminGrpc.newFutureStub(channels.getChannel(node.name(), node.address()))
        .withDeadlineAfter(timeout);
  }

  private static Optional<PingNodeResponse> awaitAnswer(Future<PingNodeResponse> response) {
    try {
      return Optional.of(requireNonNull(Futures.getUnchecked(response)));
    } catch (UncheckedExecutionException _) {
      // A starting node accepts calls before it has the service, and says nothing about its disk.
      return Optional.empty();
    }
  }
}

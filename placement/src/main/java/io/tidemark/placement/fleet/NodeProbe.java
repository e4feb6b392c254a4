package io.tidemark.placement.fleet;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toUnmodifiableMap;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.UncheckedExecutionException;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.NodeAdminGrpc;
import io.tidemark.api.proto.PingNodeRequest;
import io.tidemark.api.proto.PingNodeResponse;
import io.tidemark.metadata.topology.Member;
import io.tidemark.runtime.rpc.ChannelPool;
import io.tidemark.runtime.rpc.RpcErrors;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Future;

/** Detects failed replicas, and a killed or frozen node before its session expires. Thread-safe. */
record NodeProbe(ChannelPool channels) {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /**
   * Calls all {@code nodes} in parallel. Returns each one's answer by name, or empty without one.
   */
  Map<String, Optional<PingNodeResponse>> pingNodes(List<Member> nodes) {
    return Maps.toMap(nodes, this::sendPing).entrySet().stream()
        .collect(
            toUnmodifiableMap(
                entry -> entry.getKey().name(), entry -> awaitAnswer(entry.getValue())));
  }

  private Future<PingNodeResponse> sendPing(Member node) {
    return NodeAdminGrpc.newFutureStub(channels.getChannel(node.name(), node.address()))
        .withDeadlineAfter(TIMEOUT)
        .pingNode(PingNodeRequest.getDefaultInstance());
  }

  private static Optional<PingNodeResponse> awaitAnswer(Future<PingNodeResponse> response) {
    try {
      return Optional.of(requireNonNull(Futures.getUnchecked(response)));
    } catch (UncheckedExecutionException e) {
      return RpcErrors.fromThrowable(e) instanceof UnavailableException
          ? Optional.empty()
          : Optional.of(PingNodeResponse.getDefaultInstance());
    }
  }
}

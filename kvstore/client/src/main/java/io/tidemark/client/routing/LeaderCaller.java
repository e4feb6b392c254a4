package io.tidemark.client.routing;

import io.grpc.Channel;
import io.grpc.Context;
import io.grpc.Deadline;
import io.grpc.stub.AbstractStub;
import io.tidemark.api.GroupId;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.AdminRedirect;
import io.tidemark.api.proto.DescribeGroupRequest;
import io.tidemark.api.proto.DescribeGroupResponse;
import io.tidemark.api.proto.GroupAdminResponse;
import io.tidemark.api.proto.NodeAddress;
import io.tidemark.api.proto.NodeAdminGrpc;
import io.tidemark.runtime.concurrent.Deadlines;
import io.tidemark.runtime.concurrent.RetryPolicy;
import io.tidemark.runtime.rpc.ChannelPool;
import io.tidemark.runtime.rpc.RpcErrors;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Function;

/** Sends administration requests to group leaders, and follows redirects. Thread-safe. */
public record LeaderCaller(RouteCache routes, ChannelPool channels) {
  /** Bounds the wait for a paused node. A move that takes longer continues and is asked again. */
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(10);

  public record Reply<T>(String leader, T response) {}

  /** Returns the leader's response, which has a redirect only if the group lacks the key. */
  public GroupAdminResponse changeGroup(
      GroupId group,
      Deadline deadline,
      Function<NodeAdminGrpc.NodeAdminBlockingStub, GroupAdminResponse> rpc) {
    return changeGroup(group, deadline, NodeAdminGrpc::newBlockingStub, rpc);
  }

  /**
   * As {@link #changeGroup(GroupId, Deadline, Function)}, for the service of {@code createStub}.
   */
  public <S extends AbstractStub<S>> GroupAdminResponse changeGroup(
      GroupId group,
      Deadline deadline,
      Function<Channel, S> createStub,
      Function<S, GroupAdminResponse> rpc) {
    return callLeader(group, deadline, createStub, rpc, GroupAdminResponse::getRedirect).response();
  }

  public Reply<DescribeGroupResponse> describeGroup(
      DescribeGroupRequest request, Deadline deadline) {
    return callLeader(
        new GroupId(request.getGroup()),
        deadline,
        NodeAdminGrpc::newBlockingStub,
        stub -> stub.describeGroup(request),
        DescribeGroupResponse::getRedirect);
  }

  /** Returns the first response whose redirect does not name another leader. */
  public <S extends AbstractStub<S>, T> Reply<T> callLeader(
      GroupId group,
      Deadline deadline,
      Function<Channel, S> createStub,
      Function<S, T> rpc,
      Function<T, AdminRedirect> getRedirect) {
    var backoff = RetryPolicy.ROUTING.startLoop(deadline);
    while (true) {
      NodeAddress node = routes.findLeader(group, deadline);
      S stub =
          createStub
              .apply(channels.getChannel(node))
              .withDeadline(deadline.minimum(Deadlines.createDeadline(ATTEMPT_TIMEOUT)));
      Optional<String> leaderHint = Optional.empty();
      String failure = "not the leader";
      try {
        T response = RpcErrors.call(() -> rpc.apply(stub));
        AdminRedirect redirect = getRedirect.apply(response);
        if (redirect.getReason() != AdminRedirect.Reason.NOT_LEADER) {
          return new Reply<>(node.getName(), response);
        }
        if (redirect.hasLeader()) {
          leaderHint = Optional.of(redirect.getLeader());
        }
      } catch (UnavailableException e) {
        if (Context.current().isCancelled()) {
          throw e; // The caller's own RPC has ended, and the leader has not failed.
        }
        failure = e.getMessage();
      }
      routes.reportLeaderFailure(group, node, leaderHint);
      backoff.awaitRetry("group %s on %s: %s".formatted(group, node.getName(), failure));
    }
  }
}

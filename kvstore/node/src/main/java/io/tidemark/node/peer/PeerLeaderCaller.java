package io.tidemark.node.peer;

import io.grpc.Channel;
import io.grpc.Context;
import io.tidemark.api.GroupId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.AdminRedirect;
import io.tidemark.api.proto.GroupAdminResponse;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.placement.metadata.GroupAssignment;
import io.tidemark.placement.metadata.GroupTable;
import io.tidemark.runtime.concurrent.RetryPolicy;
import io.tidemark.runtime.rpc.RpcErrors;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Calls the leader of any group. It finds the leader among the replicas in the group table, so a
 * released region reaches its target even while placement and ZooKeeper are down. Thread-safe.
 */
public final class PeerLeaderCaller {
  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(1);
  private static final Duration MAX_RETRY_DELAY = Duration.ofMillis(100);

  private final Document<GroupTable> groupTable;
  private final Function<String, Channel> channelResolver;
  private final Map<GroupId, String> presumedLeaders = new ConcurrentHashMap<>();

  /** Creates a caller. {@code channelResolver} returns the channel to a node, given its name. */
  public PeerLeaderCaller(
      Document<GroupTable> groupTable, Function<String, Channel> channelResolver) {
    this.groupTable = groupTable;
    this.channelResolver = channelResolver;
  }

  /**
   * Repeats {@code call}, which must be idempotent and set its own deadline, until the leader of
   * {@code group} accepts it.
   *
   * @throws InvalidInputException if the group does not exist
   * @throws UnavailableException if no attempt that began within {@code timeout} succeeded
   */
  public void callLeader(
      GroupId group, Duration timeout, Function<Channel, GroupAdminResponse> call) {
    RetryPolicy.ofBackoff(MIN_RETRY_DELAY, MAX_RETRY_DELAY)
        .withTimeout(timeout)
        .withCondition(
            (failure, _) ->
                failure instanceof UnavailableException
                    && !Thread.currentThread().isInterrupted()
                    && !Context.current().isCancelled())
        .runWithRetries(() -> callPresumedLeader(getAssignment(group), call));
  }

  private void callPresumedLeader(
      GroupAssignment assignment, Function<Channel, GroupAdminResponse> call) {
    GroupId group = assignment.group();
    String node = presumedLeaders.computeIfAbsent(group, _ -> assignment.preferredLeader());
    List<String> replicas = assignment.replicas();
    String nextNode = replicas.get((replicas.indexOf(node) + 1) % replicas.size());
    String reason;
    try {
      Channel channel = channelResolver.apply(node);
      GroupAdminResponse response = RpcErrors.call(() -> call.apply(channel));
      if (!response.hasRedirect()) {
        return;
      }
      AdminRedirect redirect = response.getRedirect();
      nextNode = redirect.hasLeader() ? redirect.getLeader() : nextNode;
      reason = "it does not lead the group";
    } catch (UnavailableException e) {
      reason = e.getMessage();
    }
    presumedLeaders.replace(group, node, nextNode);
    throw new UnavailableException(
        "cannot reach the leader of group %s among %s; last tried %s: %s"
            .formatted(group, replicas, node, reason));
  }

  private GroupAssignment getAssignment(GroupId group) {
    return groupTable
        .getCachedValue()
        .findGroup(group)
        .or(() -> groupTable.readValue().findGroup(group))
        .orElseThrow(() -> new InvalidInputException("group %s does not exist".formatted(group)));
  }
}

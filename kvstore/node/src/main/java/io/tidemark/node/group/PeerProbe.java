package io.tidemark.node.group;

import com.google.common.collect.Maps;
import io.grpc.Channel;
import io.grpc.StatusRuntimeException;
import io.tidemark.api.GroupId;
import io.tidemark.api.proto.AgentGrpc;
import io.tidemark.api.proto.NodeAdminGrpc;
import io.tidemark.api.proto.PingNodeRequest;
import io.tidemark.api.proto.PingNodeResponse;
import io.tidemark.api.proto.ProbeStorageRequest;
import io.tidemark.api.proto.WaitingReplica;
import io.tidemark.node.proto.ListDigestsRequest;
import io.tidemark.node.proto.ReplicaDigestsGrpc;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tests whether a peer can take over a group from the node {@code nodeName}. Thread-safe.
 *
 * @param channelResolver returns the channel to a node, given its name
 */
public record PeerProbe(String nodeName, Function<String, Optional<Channel>> channelResolver) {
  private static final Logger logger = LoggerFactory.getLogger(PeerProbe.class);
  private static final Duration PING_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration STORAGE_PROBE_TIMEOUT = Duration.ofSeconds(10);

  /**
   * Returns whether {@code peer} is another node that is eligible to lead and wins a trial election
   * in {@code group}.
   */
  public boolean canTakeOver(String peer, GroupId group) {
    return offerGroup(peer, group, /* isReturn= */ false);
  }

  /** As {@link #canTakeOver}, and placement has not lately found {@code peer} overloaded. */
  boolean canTakeBack(String peer, GroupId group) {
    return offerGroup(peer, group, /* isReturn= */ true);
  }

  private boolean offerGroup(String peer, GroupId group, boolean isReturn) {
    if (peer.equals(nodeName)) {
      return false;
    }
    var request =
        PingNodeRequest.newBuilder().setOfferedGroup(group.value()).setIsReturn(isReturn).build();
    String reason =
        callNode(
                peer,
                channel ->
                    NodeAdminGrpc.newBlockingStub(channel)
                        .withDeadlineAfter(PING_TIMEOUT)
                        .pingNode(request)
                        .getIneligibilityReason())
            .orElse("it did not answer");
    if (!reason.isEmpty()) {
      logger.info("Node {} cannot take over group {}: {}", peer, group, reason);
    }
    return reason.isEmpty();
  }

  /**
   * Returns whether {@code node} answers, and runs a replica of {@code group} without a term or
   * without entries.
   */
  public boolean hasEmptyReplica(String node, GroupId group) {
    WaitingReplica replica =
        pingNode(node)
            .getWaitingReplicasOrDefault(group.value(), WaitingReplica.getDefaultInstance());
    return replica.getHasNoTerm() || replica.getHasNoEntries();
  }

  /** Returns whether {@code node} answers, and is connected to a metadata server. */
  public boolean hasMetadata(String node) {
    return pingNode(node).getHasMetadata();
  }

  /** Returns whether {@code node} answers that placement has lately found it slow. */
  public boolean isOverloaded(String node) {
    return pingNode(node).getIsOverloaded();
  }

  /** Returns an empty response if {@code node} does not answer. */
  private PingNodeResponse pingNode(String node) {
    return callNode(
            node,
            channel ->
                NodeAdminGrpc.newBlockingStub(channel)
                    .withDeadlineAfter(PING_TIMEOUT)
                    .pingNode(PingNodeRequest.getDefaultInstance()))
        .orElse(PingNodeResponse.getDefaultInstance());
  }

  /** Returns the storage errors of {@code node} by task name, or empty if it does not answer. */
  public Optional<Map<String, String>> probeStorage(String node) {
    return callNode(
        node,
        channel ->
            AgentGrpc.newBlockingStub(channel)
                .withDeadlineAfter(STORAGE_PROBE_TIMEOUT)
                .probeStorage(ProbeStorageRequest.getDefaultInstance())
                .getErrorsMap());
  }

  /**
   * Returns whether {@code peer} cannot upload for a task that this node can upload for. A failure
   * that both nodes have does not count, so that leaders stay balanced during a storage outage.
   */
  public boolean wouldStallBackup(String peer) {
    Map<String, String> errors = probeStorage(peer).orElse(Map.of());
    if (!errors.isEmpty()) {
      errors = Maps.difference(errors, probeStorage(nodeName).orElse(Map.of())).entriesOnlyOnLeft();
    }
    errors.forEach(
        (task, error) ->
            logger.warn(
                "Node {} gets no group back while it cannot upload for task {}: {}",
                peer,
                task,
                error));
    return !errors.isEmpty();
  }

  /** Returns the latest digests of {@code peer}'s replica by entry, or none without an answer. */
  Map<Long, Long> listDigests(String peer, GroupId group) {
    var request = ListDigestsRequest.newBuilder().setGroup(group.value()).build();
    return callNode(
            peer,
            channel ->
                ReplicaDigestsGrpc.newBlockingStub(channel)
                    .withDeadlineAfter(PING_TIMEOUT)
                    .listDigests(request)
                    .getHashesMap())
        .orElse(Map.of());
  }

  private <T> Optional<T> callNode(String node, Function<Channel, T> call) {
    try {
      return channelResolver.apply(node).map(call);
    } catch (StatusRuntimeException e) {
      logger.info("Node {} did not answer a probe: {}", node, e.getMessage());
      return Optional.empty();
    }
  }
}

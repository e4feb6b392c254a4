package io.tidemark.client.admin;

import io.tidemark.api.GroupId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Names;
import io.tidemark.api.proto.DescribeFleetRequest;
import io.tidemark.api.proto.DrainNodeRequest;
import io.tidemark.api.proto.FleetStatus;
import io.tidemark.api.proto.NodeStatus;
import io.tidemark.api.proto.OverrideGroupRequest;
import io.tidemark.api.proto.PlacementGrpc;
import io.tidemark.api.proto.RemoveNodeRequest;
import io.tidemark.client.routing.PlacementClient;
import io.tidemark.runtime.concurrent.Deadlines;
import io.tidemark.runtime.concurrent.RetryPolicy;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.rpc.ChannelPool;
import java.time.Duration;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;

/** Lists, drains and removes nodes. Calls retry until {@code client.operation_timeout}. */
public final class FleetAdmin implements AutoCloseable {
  private final ChannelPool channels;
  private final PlacementClient placement;
  private final Duration operationTimeout;

  public FleetAdmin(ClusterConfig config) {
    channels = new ChannelPool(config);
    placement = new PlacementClient(config, channels);
    operationTimeout = config.client().operationTimeout();
  }

  public FleetStatus describeFleet() {
    return callPlacement(stub -> stub.describeFleet(DescribeFleetRequest.getDefaultInstance()));
  }

  /** Returns the fault of each placement server and coordinator that has one, by name. */
  public Map<String, String> findServerFaults() {
    var request = DescribeFleetRequest.newBuilder().setChecksServers(true).build();
    return callPlacement(stub -> stub.describeFleet(request)).getServerFaultsMap();
  }

  /** Returns the groups that would have no quorum without {@code node}, each with the reason. */
  public Map<Integer, String> findStopBlockers(String node) {
    var request = DescribeFleetRequest.newBuilder().setNodeToStop(node).build();
    FleetStatus status = callPlacement(stub -> stub.describeFleet(request));

    return status.getStopCheck().getBlockingGroupsMap();
  }

  /** Starts moving every replica off {@code node}. The drain continues without this client. */
  public NodeStatus startDrain(String node) {
    return updateDrain(DrainNodeRequest.newBuilder().setNode(node).build());
  }

  public NodeStatus cancelDrain(String node) {
    return updateDrain(DrainNodeRequest.newBuilder().setNode(node).setIsCancellation(true).build());
  }

  /** Waits until {@code node} holds no replicas. */
  public NodeStatus waitUntilDrained(String node, Duration timeout) {
    return getNode(
        waitUntil(status -> getNode(status, node).getState() == NodeStatus.State.DRAINED, timeout),
        node);
  }

  /** Waits until every group has all its replicas caught up and no change is pending. */
  public FleetStatus waitUntilSettled(Duration timeout) {
    return waitUntil(status -> status.getUnsettledGroupsCount() == 0, timeout);
  }

  /**
   * As a forced {@link #removeNode}, and states that no other node of its groups runs on an old or
   * empty disk. A false statement can make a backup wrong.
   */
  public void removeNodeWithIntactSurvivors(String node) {
    sendRemoval(
        RemoveNodeRequest.newBuilder()
            .setNode(node)
            .setIsForced(true)
            .setHasIntactDisks(true)
            .build());
  }

  /**
   * Forgets a stopped node.
   *
   * @param isForced whether to declare its replicas lost instead of requiring that it has none
   */
  public void removeNode(String node, boolean isForced) {
    sendRemoval(RemoveNodeRequest.newBuilder().setNode(node).setIsForced(isForced).build());
  }

  /** Declares the intact disk of the only replica of {@code group} lost. It can lose writes. */
  public void overrideGroup(GroupId group) {
    var request = OverrideGroupRequest.newBuilder().setGroup(group.value()).build();
    callPlacement(stub -> stub.overrideGroup(request));
  }

  private void sendRemoval(RemoveNodeRequest request) {
    // The server accepts an unknown name, because it cannot tell that from a repeated call.
    getNode(describeFleet(), request.getNode());
    callPlacement(stub -> stub.removeNode(request));
  }

  @Override
  public void close() {
    channels.close();
  }

  private NodeStatus updateDrain(DrainNodeRequest request) {
    return getNode(callPlacement(stub -> stub.drainNode(request)), request.getNode());
  }

  private FleetStatus waitUntil(Predicate<FleetStatus> condition, Duration timeout) {
    var backoff = RetryPolicy.ROUTING.startLoop(Deadlines.createDeadline(timeout));
    FleetStatus status = describeFleet();
    while (!condition.test(status)) {
      backoff.awaitRetry("unsettled groups: " + status.getUnsettledGroupsMap());
      status = describeFleet();
    }
    return status;
  }

  private FleetStatus callPlacement(
      Function<PlacementGrpc.PlacementBlockingStub, FleetStatus> rpc) {
    return placement.callLeader(Deadlines.createDeadline(operationTimeout), rpc);
  }

  private static NodeStatus getNode(FleetStatus status, String name) {
    Names.checkName("node name", name);
    return status.getNodesList().stream()
        .filter(node -> node.getName().equals(name))
        .findFirst()
        .orElseThrow(
            () -> new InvalidInputException("the cluster has no node named '%s'".formatted(name)));
  }
}

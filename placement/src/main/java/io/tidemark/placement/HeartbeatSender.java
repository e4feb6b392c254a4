package io.tidemark.placement;

import io.tidemark.api.proto.NodeAddress;
import io.tidemark.api.proto.ReportGroupsRequest;
import io.tidemark.client.routing.PlacementClient;
import io.tidemark.runtime.concurrent.Deadlines;
import io.tidemark.runtime.concurrent.PeriodicTask;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.rpc.ChannelPool;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/**
 * Runs in each node, and reports the groups that it leads to the elected placement server. The cost
 * of a heartbeat follows the number of changed regions. Thread-safe.
 */
public final class HeartbeatSender implements AutoCloseable {

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  private final NodeAddress node;
  private final PlacementClient placement;
  private final Supplier<List<LedGroup>> groupSupplier;
  private final HeartbeatEncoder encoder = new HeartbeatEncoder();
  private final PeriodicTask task;

  /** Starts sending. {@code groupSupplier} is called on the sender's own thread. */
  public HeartbeatSender(
      String nodeName,
      String advertisedAddress,
      ClusterConfig config,
      ChannelPool channels,
      Supplier<List<LedGroup>> groupSupplier) {
    this.node = NodeAddress.newBuilder().setName(nodeName).setAddress(advertisedAddress).build();
    placement = new PlacementClient(config, channels);
    this.groupSupplier = groupSupplier;
    task =
        PeriodicTask.start(
            "placement-heartbeat", config.store().electionTimeout(), this::reportToLeader);
  }

  /** Sends a heartbeat without waiting for the interval. Never blocks. */
  public void requestHeartbeat() {
    task.requestRun();
  }

  @Override
  public void close() {
    task.close();
  }

  private void reportToLeader() {
    if (!sendHeartbeat()) {
      sendHeartbeat(); // Complete this time, for the rejected groups.
    }
  }

  /** Returns whether the leader applied the heartbeat of every group. */
  private boolean sendHeartbeat() {
    List<LedGroup> groups = groupSupplier.get();
    var request =
        ReportGroupsRequest.newBuilder()
            .setNode(node)
            .addAllGroups(encoder.encodeHeartbeats(groups))
            .build();
    List<Integer> rejectedGroups =
        placement
            .callLeader(Deadlines.createDeadline(CALL_TIMEOUT), stub -> stub.reportGroups(request))
            .getRejectedGroupsList();
    encoder.acknowledgeGroups(
        groups.stream().filter(led -> !rejectedGroups.contains(led.group().value())).toList());
    return rejectedGroups.isEmpty();
  }
}

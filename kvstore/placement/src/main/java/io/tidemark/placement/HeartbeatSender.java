package io.tidemark.placement;

import io.grpc.StatusRuntimeException;
import io.tidemark.api.proto.NodeAddress;
import io.tidemark.api.proto.PlacementGrpc;
import io.tidemark.api.proto.ReportGroupsRequest;
import io.tidemark.metadata.topology.Member;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.metadata.topology.Membership;
import io.tidemark.runtime.ServerContext;
import io.tidemark.runtime.concurrent.PeriodicTask;
import io.tidemark.runtime.rpc.ChannelPool;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs in each node, and reports the groups that it leads to every placement server, so that a
 * standby has all routes when it is elected. The cost of a heartbeat follows the number of changed
 * regions. Thread-safe.
 */
public final class HeartbeatSender implements AutoCloseable {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
  private static final Logger logger = LoggerFactory.getLogger(HeartbeatSender.class);

  private final NodeAddress node;
  private final ChannelPool channels;
  private final Membership membership;
  private final Supplier<List<LedGroup>> groupSupplier;
  private final Map<String, PeriodicTask> tasksByServer = new ConcurrentHashMap<>();
  private final PeriodicTask task;
  private volatile List<LedGroup> ledGroups = List.of();

  /** Starts sending. {@code groupSupplier} is called on the sender's own thread. */
  public HeartbeatSender(
      ServerContext context, Membership membership, Supplier<List<LedGroup>> groupSupplier) {
    node =
        NodeAddress.newBuilder()
            .setName(context.getName())
            .setAddress(context.getAdvertisedAddress())
            .build();
    channels = context.getChannelPool();
    this.membership = membership;
    this.groupSupplier = groupSupplier;
    task =
        PeriodicTask.start(
            "placement-heartbeat",
            context.getConfig().store().electionTimeout(),
            this::startHeartbeats);
  }

  /** Sends a heartbeat without waiting for the interval. Never blocks. */
  public void requestHeartbeat() {
    task.requestRun();
  }

  @Override
  public void close() {
    task.close();
    tasksByServer.values().forEach(PeriodicTask::close);
  }

  /** Each server has its own thread, so that a silent one delays no other. */
  private void startHeartbeats() {
    ledGroups = groupSupplier.get();
    tasksByServer.values().forEach(PeriodicTask::requestRun);
    for (Member server : membership.getCachedMembers(MemberRole.PLACEMENT)) {
      tasksByServer.computeIfAbsent(server.name(), this::startServerTask);
    }
  }

  private PeriodicTask startServerTask(String name) {
    var encoder = new HeartbeatEncoder();
    return PeriodicTask.startOnDemand(
        "heartbeat-" + name,
        () -> membership.findCachedMember(name).ifPresent(server -> reportGroups(server, encoder)));
  }

  private void reportGroups(Member server, HeartbeatEncoder encoder) {
    try {
      if (!sendHeartbeat(server, encoder)) {
        sendHeartbeat(server, encoder); // Complete this time, for the rejected groups.
      }
    } catch (StatusRuntimeException e) {
      logger.debug("The heartbeat to {} failed", server.name(), e);
    }
  }

  /** Returns whether the server applied the heartbeat of every group. */
  private boolean sendHeartbeat(Member server, HeartbeatEncoder encoder) {
    List<LedGroup> groups = ledGroups;
    var request = ReportGroupsRequest.newBuilder().setNode(node).setIsSentToAllServers(true);
    encoder.encodeHeartbeats(groups).forEach(group -> request.addGroups(group.toByteString()));
    List<Integer> rejectedGroups =
        PlacementGrpc.newBlockingStub(channels.getChannel(server.name(), server.address()))
            .withDeadlineAfter(CALL_TIMEOUT)
            .reportGroups(request.build())
            .getRejectedGroupsList();
    encoder.acknowledgeGroups(
        groups.stream().filter(led -> !rejectedGroups.contains(led.group().value())).toList());
    return rejectedGroups.isEmpty();
  }
}

package io.tidemark.node.feed;

import io.grpc.Channel;
import io.prometheus.metrics.core.metrics.Counter;
import io.tidemark.api.GroupId;
import io.tidemark.api.TidemarkException;
import io.tidemark.engine.proto.FloorRequest;
import io.tidemark.engine.proto.FloorResponse;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.node.proto.FloorSourceGrpc;
import io.tidemark.node.proto.ReadFloorsResponse;
import io.tidemark.placement.metadata.GroupAssignment;
import io.tidemark.placement.metadata.GroupTable;
import io.tidemark.runtime.rpc.RpcErrors;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Calls {@link FloorService}. It stays with a replica while its answers are recent enough, so the
 * followers of a group replace a leader that this node cannot reach. Thread-safe.
 */
public final class FloorClient {
  private static final Logger logger = LoggerFactory.getLogger(FloorClient.class);

  private static final Counter REQUESTS =
      Counter.builder()
          .name("tidemark_node_floor_requests_total")
          .help("Requests of this node for the floors of old locks: recent, stale or failed.")
          .labelNames("result")
          .register();

  private final FloorService localService;
  private final Document<GroupTable> groupTable;
  private final Function<String, Channel> channelResolver;
  private final Duration attemptTimeout;
  private final Map<GroupId, String> nodesByGroup = new ConcurrentHashMap<>();

  /** Creates a client. {@code channelResolver} returns the channel to a node, given its name. */
  public FloorClient(
      FloorService localService,
      Document<GroupTable> groupTable,
      Function<String, Channel> channelResolver,
      Duration attemptTimeout) {
    this.attemptTimeout = attemptTimeout;
    this.localService = localService;
    this.groupTable = groupTable;
    this.channelResolver = channelResolver;
  }

  /**
   * Asks the replicas in turn until the leader answers, or a follower that has closed {@code
   * targetTs}. Returns the most recent answer, or empty if none answered.
   */
  Optional<FloorResponse> fetchFloors(FloorRequest request, long targetTs) {
    var group = new GroupId(request.getGroup());
    Optional<GroupAssignment> assignment = groupTable.getCachedValue().findGroup(group);
    if (assignment.isEmpty()) {
      // A lock's primary_group is only a hint, and a group that does not exist holds no key.
      return Optional.of(
          FloorResponse.newBuilder()
              .addAllUnheldKeyIndexes(
                  IntStream.range(0, request.getPrimaryKeysCount()).boxed().toList())
              .setClosedTs(Long.MAX_VALUE)
              .setLastReleaseTs(Long.MAX_VALUE)
              .build());
    }
    List<String> replicas = assignment.get().replicas();
    int firstIndex =
        Math.max(
            0,
            replicas.indexOf(nodesByGroup.getOrDefault(group, assignment.get().preferredLeader())));
    FloorResponse latest = null;
    for (int attempt = 0; attempt < replicas.size(); attempt++) {
      String node = replicas.get((firstIndex + attempt) % replicas.size());
      try {
        ReadFloorsResponse response =
            localService.leadsGroup(group)
                ? localService.answerRequest(request)
                : callNode(node, request);
        FloorResponse floors = response.getFloors();
        boolean isRecent = floors.getClosedTs() >= targetTs;
        REQUESTS.labelValues(isRecent ? "recent" : "stale").inc();
        if (latest == null || floors.getClosedTs() >= latest.getClosedTs()) {
          latest = floors;
          nodesByGroup.put(group, node);
        }
        if (isRecent || response.getIsLeader()) {
          break;
        }
      } catch (TidemarkException e) {
        REQUESTS.labelValues("failed").inc();
        logger.debug("Cannot read the floors of group {} on {}: {}", group, node, e.getMessage());
      }
    }
    return Optional.ofNullable(latest);
  }

  private ReadFloorsResponse callNode(String node, FloorRequest request) {
    Channel channel = channelResolver.apply(node);
    return RpcErrors.call(
        () ->
            FloorSourceGrpc.newBlockingStub(channel)
                .withDeadlineAfter(attemptTimeout)
                .readFloors(request));
  }
}

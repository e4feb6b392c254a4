package io.tidemark.placement;

import static io.tidemark.runtime.rpc.RpcErrors.sendResponse;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.tidemark.api.GroupId;
import io.tidemark.api.proto.CheckDiskRequest;
import io.tidemark.api.proto.CheckDiskResponse;
import io.tidemark.api.proto.DescribeFleetRequest;
import io.tidemark.api.proto.DrainNodeRequest;
import io.tidemark.api.proto.FleetStatus;
import io.tidemark.api.proto.GetTimestampsRequest;
import io.tidemark.api.proto.GetTimestampsResponse;
import io.tidemark.api.proto.GroupHeartbeat;
import io.tidemark.api.proto.ListGroupRoutesRequest;
import io.tidemark.api.proto.ListGroupRoutesResponse;
import io.tidemark.api.proto.ListRoutesRequest;
import io.tidemark.api.proto.ListRoutesResponse;
import io.tidemark.api.proto.OverrideGroupRequest;
import io.tidemark.api.proto.PlacementGrpc;
import io.tidemark.api.proto.RegionSample;
import io.tidemark.api.proto.RemoveNodeRequest;
import io.tidemark.api.proto.ReportGroupsRequest;
import io.tidemark.api.proto.ReportGroupsResponse;
import io.tidemark.api.proto.SampleRegionsRequest;
import io.tidemark.placement.fleet.FleetController;
import io.tidemark.placement.routing.RegionSampler;
import io.tidemark.placement.routing.RoutingTable;
import io.tidemark.placement.timestamp.BoundCopy;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/**
 * Answers placement calls from the state of the current term. The methods run on the event loop:
 * timestamps are issued there, and every other call goes to a bounded queue for its kind.
 */
final class PlacementService extends PlacementGrpc.PlacementImplBase {
  private static final int MAX_PAGE_SIZE = 20_000;
  private static final int MAX_LOOKUP_SIZE = 256;

  /** Each node has at most one heartbeat in progress. */
  private static final int MAX_HEARTBEAT_COUNT = 4096;

  private final CallQueue lookups = new CallQueue("lookup", 1, 512);
  private final CallQueue downloads = new CallQueue("download", 1, 32);
  private final CallQueue heartbeats = new CallQueue("heartbeat", 1, MAX_HEARTBEAT_COUNT);
  private final CallQueue fleetCalls = new CallQueue("fleet", 2, 32);
  private final Supplier<PlacementTerm> termSupplier;
  private final RoutingTable routingTable;
  private final BoundCopy boundCopy;
  private final ServerProbe serverProbe;

  /** {@code termSupplier} throws if this server is not the leader. */
  PlacementService(
      Supplier<PlacementTerm> termSupplier,
      RoutingTable routingTable,
      BoundCopy boundCopy,
      ServerProbe serverProbe) {
    this.boundCopy = boundCopy;
    this.serverProbe = serverProbe;
    this.routingTable = routingTable;
    this.termSupplier = termSupplier;
  }

  @Override
  public void getTimestamps(
      GetTimestampsRequest request, StreamObserver<GetTimestampsResponse> observer) {
    sendResponse(observer, () -> allocateTimestamps(request));
  }

  @Override
  public StreamObserver<GetTimestampsRequest> streamTimestamps(
      StreamObserver<GetTimestampsResponse> observer) {
    return new TimestampSession(
        (ServerCallStreamObserver<GetTimestampsResponse>) observer, this::allocateTimestamps);
  }

  @Override
  public void listRoutes(ListRoutesRequest request, StreamObserver<ListRoutesResponse> observer) {
    int limit =
        request.getLimit() > 0 ? Math.min(request.getLimit(), MAX_PAGE_SIZE) : MAX_PAGE_SIZE;
    (limit <= MAX_LOOKUP_SIZE ? lookups : downloads)
        .submitCall(observer, () -> lookUpRoutes(request, limit));
  }

  @Override
  public void listGroupRoutes(
      ListGroupRoutesRequest request, StreamObserver<ListGroupRoutesResponse> observer) {
    lookups.submitCall(
        observer,
        () ->
            ListGroupRoutesResponse.newBuilder()
                .addAllGroups(getLeaderTable().listGroupRoutes())
                .build());
  }

  @Override
  public void sampleRegions(SampleRegionsRequest request, StreamObserver<RegionSample> observer) {
    downloads.submitCall(
        observer,
        () ->
            RegionSampler.sampleRegions(getLeaderTable().listRegionSets(), new SplittableRandom()));
  }

  @Override
  public void reportGroups(
      ReportGroupsRequest request, StreamObserver<ReportGroupsResponse> observer) {
    heartbeats.submitCall(observer, () -> applyHeartbeats(request));
  }

  @Override
  public void describeFleet(DescribeFleetRequest request, StreamObserver<FleetStatus> observer) {
    fleetCalls.submitCall(
        observer,
        () -> {
          FleetController fleet = termSupplier.get().getFleet();
          if (request.getChecksServers()) {
            return serverProbe.checkServers();
          }
          return request.hasNodeToStop()
              ? fleet.checkStop(request.getNodeToStop())
              : fleet.describeFleet();
        });
  }

  @Override
  public void checkDisk(CheckDiskRequest request, StreamObserver<CheckDiskResponse> observer) {
    sendResponse(
        observer,
        () ->
            CheckDiskResponse.newBuilder().setError(boundCopy.findWriteError().orElse("")).build());
  }

  @Override
  public void drainNode(DrainNodeRequest request, StreamObserver<FleetStatus> observer) {
    fleetCalls.submitCall(
        observer,
        () -> {
          FleetController fleet = termSupplier.get().getFleet();
          if (request.getIsCancellation()) {
            fleet.cancelDrain(request.getNode());
          } else {
            fleet.drainNode(request.getNode());
          }
          return fleet.describeFleet();
        });
  }

  @Override
  public void removeNode(RemoveNodeRequest request, StreamObserver<FleetStatus> observer) {
    fleetCalls.submitCall(
        observer,
        () -> {
          FleetController fleet = termSupplier.get().getFleet();
          fleet.removeNode(request.getNode(), request.getIsForced(), request.getHasIntactDisks());
          return fleet.describeFleet();
        });
  }

  @Override
  public void overrideGroup(OverrideGroupRequest request, StreamObserver<FleetStatus> observer) {
    fleetCalls.submitCall(
        observer,
        () -> {
          FleetController fleet = termSupplier.get().getFleet();
          fleet.overrideGroup(new GroupId(request.getGroup()));
          return fleet.describeFleet();
        });
  }

  private GetTimestampsResponse allocateTimestamps(GetTimestampsRequest request) {
    long firstTs = termSupplier.get().getOracle().allocateTimestamps(request.getCount());
    PlacementMetrics.TIMESTAMPS.inc(request.getCount());
    return GetTimestampsResponse.newBuilder().setFirstTs(firstTs).build();
  }

  private ListRoutesResponse lookUpRoutes(ListRoutesRequest request, int limit) {
    ListRoutesResponse response = getLeaderTable().lookUpRoutes(request, limit);
    PlacementMetrics.ROUTE_LOOKUPS.inc();
    PlacementMetrics.ROUTE_PAGES.inc(response.getCache().getPagesCount());
    PlacementMetrics.ROUTE_BYTES.inc(response.getSerializedSize());
    return response;
  }

  private ReportGroupsResponse applyHeartbeats(ReportGroupsRequest request)
      throws InvalidProtocolBufferException {
    var response = ReportGroupsResponse.newBuilder();
    for (ByteString encoded : request.getGroupsList()) {
      GroupHeartbeat heartbeat = GroupHeartbeat.parseFrom(encoded);
      PlacementMetrics.REPORTED_REGIONS.inc(
          heartbeat.getAddedRegionsCount() + heartbeat.getRemovedRegionsCount());
      if (!routingTable.applyHeartbeat(request.getNode(), heartbeat)) {
        response.addRejectedGroups(heartbeat.getGroup());
      }
    }
    return response.build();
  }

  /** Throws on a standby. */
  private RoutingTable getLeaderTable() {
    var _ = termSupplier.get();
    return routingTable;
  }
}

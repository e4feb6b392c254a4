package io.tidemark.node.admin;

import static io.tidemark.node.peer.Redirects.respondOrRedirect;

import io.grpc.MethodDescriptor;
import io.grpc.stub.StreamObserver;
import io.tidemark.api.proto.DescribeGroupRequest;
import io.tidemark.api.proto.DescribeGroupResponse;
import io.tidemark.api.proto.GroupAdminResponse;
import io.tidemark.api.proto.InitializeClusterRequest;
import io.tidemark.api.proto.InitializeClusterResponse;
import io.tidemark.api.proto.InitializeGroupRequest;
import io.tidemark.api.proto.MergeRegionsRequest;
import io.tidemark.api.proto.MoveRegionRequest;
import io.tidemark.api.proto.NodeAdminGrpc;
import io.tidemark.api.proto.PingNodeRequest;
import io.tidemark.api.proto.PingNodeResponse;
import io.tidemark.api.proto.SplitRegionRequest;
import io.tidemark.api.proto.TransferLeaderRequest;
import io.tidemark.node.bootstrap.ClusterInitializer;
import io.tidemark.runtime.rpc.Role;
import io.tidemark.runtime.rpc.RpcErrors;
import java.util.Map;

/** The gRPC front end for administration. Its handlers block. */
public final class NodeAdminService extends NodeAdminGrpc.NodeAdminImplBase {
  /** The methods that require another role than {@link Role#ADMIN}. */
  public static final Map<MethodDescriptor<?, ?>, Role> METHOD_ROLES =
      Map.of(
          NodeAdminGrpc.getDescribeGroupMethod(), Role.READER,
          NodeAdminGrpc.getInitializeGroupMethod(), Role.NODE);

  private final ClusterInitializer initializer;
  private final RegionAdministrator regions;
  private final GroupAdministrator groups;

  public NodeAdminService(
      ClusterInitializer initializer, RegionAdministrator regions, GroupAdministrator groups) {
    this.initializer = initializer;
    this.regions = regions;
    this.groups = groups;
  }

  @Override
  public void initializeCluster(
      InitializeClusterRequest request, StreamObserver<InitializeClusterResponse> observer) {
    RpcErrors.sendResponse(
        observer,
        () -> {
          int groupCount =
              initializer.initializeCluster(request.getNodeCount(), request.getSplitKeysList());
          return InitializeClusterResponse.newBuilder().setGroupCount(groupCount).build();
        });
  }

  @Override
  public void initializeGroup(
      InitializeGroupRequest request, StreamObserver<GroupAdminResponse> observer) {
    respondOrRedirect(observer, () -> regions.initializeGroup(request));
  }

  @Override
  public void splitRegion(SplitRegionRequest request, StreamObserver<GroupAdminResponse> observer) {
    respondOrRedirect(observer, () -> regions.splitRegion(request));
  }

  @Override
  public void mergeRegions(
      MergeRegionsRequest request, StreamObserver<GroupAdminResponse> observer) {
    respondOrRedirect(observer, () -> regions.mergeRegions(request));
  }

  @Override
  public void moveRegion(MoveRegionRequest request, StreamObserver<GroupAdminResponse> observer) {
    respondOrRedirect(observer, () -> regions.moveRegion(request));
  }

  @Override
  public void transferLeader(
      TransferLeaderRequest request, StreamObserver<GroupAdminResponse> observer) {
    respondOrRedirect(observer, () -> groups.transferLeader(request));
  }

  @Override
  public void describeGroup(
      DescribeGroupRequest request, StreamObserver<DescribeGroupResponse> observer) {
    respondOrRedirect(
        observer,
        () -> groups.describeGroup(request),
        redirect -> DescribeGroupResponse.newBuilder().setRedirect(redirect).build());
  }

  @Override
  public void pingNode(PingNodeRequest request, StreamObserver<PingNodeResponse> observer) {
    RpcErrors.sendResponse(observer, () -> groups.describeNode(request));
  }
}

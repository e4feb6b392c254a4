package io.tidemark.backupadapter.standby;

import io.grpc.stub.StreamObserver;
import io.tidemark.api.GroupId;
import io.tidemark.api.ProtocolVersion;
import io.tidemark.api.proto.GroupRoleGrpc;
import io.tidemark.api.proto.LaterWritesRequest;
import io.tidemark.api.proto.LaterWritesResponse;
import io.tidemark.api.proto.RoleStepRequest;
import io.tidemark.api.proto.RoleStepResponse;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.CommandResult;
import io.tidemark.metadata.ClusterVersion;
import io.tidemark.node.batch.ProposalPriority;
import io.tidemark.node.group.HostedGroup;
import io.tidemark.node.group.HostedGroups;
import io.tidemark.node.peer.Redirects;

/** Replicates the steps of range roles in the groups that this node leads. */
public final class GroupRoleService extends GroupRoleGrpc.GroupRoleImplBase {
  private final HostedGroups groups;
  private final ClusterVersion clusterVersion;

  public GroupRoleService(HostedGroups groups, ClusterVersion clusterVersion) {
    this.groups = groups;
    this.clusterVersion = clusterVersion;
  }

  @Override
  public void runStep(RoleStepRequest request, StreamObserver<RoleStepResponse> observer) {
    Redirects.respondOrRedirect(
        observer,
        () -> {
          clusterVersion.requireVersion(ProtocolVersion.V4, "a standby");
          CommandResult result =
              groups
                  .getLedGroup(new GroupId(request.getGroup()))
                  .executeCommand(
                      Command.newBuilder().setRoleStep(request.getStep()),
                      ProposalPriority.IMMEDIATE);
          return RoleStepResponse.newBuilder().setProgress(result.getRole()).build();
        },
        redirect -> RoleStepResponse.newBuilder().setRedirect(redirect).build());
  }

  @Override
  public void listLaterWrites(
      LaterWritesRequest request, StreamObserver<LaterWritesResponse> observer) {
    Redirects.respondOrRedirect(
        observer,
        () -> {
          HostedGroup group = groups.getLedGroup(new GroupId(request.getGroup()));
          group.awaitReadBarrier();
          return group.getStore().readLaterWrites(request);
        },
        redirect -> LaterWritesResponse.newBuilder().setRedirect(redirect).build());
  }
}

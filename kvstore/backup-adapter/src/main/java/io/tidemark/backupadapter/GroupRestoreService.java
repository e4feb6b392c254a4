package io.tidemark.backupadapter;

import com.google.common.base.Ticker;
import io.grpc.stub.StreamObserver;
import io.tidemark.api.GroupId;
import io.tidemark.api.proto.BeginRestoreRequest;
import io.tidemark.api.proto.EndRestoreRequest;
import io.tidemark.api.proto.GroupAdminResponse;
import io.tidemark.api.proto.GroupRestoreGrpc;
import io.tidemark.api.proto.IngestFileRequest;
import io.tidemark.api.proto.LeaseDiskSpaceRequest;
import io.tidemark.api.proto.LeaseDiskSpaceResponse;
import io.tidemark.api.proto.ListRestoresRequest;
import io.tidemark.api.proto.ListRestoresResponse;
import io.tidemark.engine.proto.BeginRestore;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.EndRestore;
import io.tidemark.node.admin.GroupRollbackService;
import io.tidemark.node.batch.ProposalPriority;
import io.tidemark.node.group.HostedGroup;
import io.tidemark.node.group.HostedGroups;
import io.tidemark.node.ingest.DiskSpaceLeases;
import io.tidemark.node.peer.Redirects;
import io.tidemark.runtime.file.DiskReserve;
import io.tidemark.runtime.rpc.RpcErrors;

/** Replicates the commands of a restore in the groups that this node leads. */
public final class GroupRestoreService extends GroupRestoreGrpc.GroupRestoreImplBase {
  private final HostedGroups groups;
  private final StoreRestoreSink sink;
  private final DiskSpaceLeases diskSpaceLeases;

  public GroupRestoreService(HostedGroups groups, StoreRestoreSink sink, DiskReserve diskReserve) {
    this.groups = groups;
    this.sink = sink;
    diskSpaceLeases =
        new DiskSpaceLeases(
            diskReserve,
            () -> GroupRollbackService.estimateCommitBytes(groups),
            Ticker.systemTicker());
  }

  @Override
  public void beginRestore(
      BeginRestoreRequest request, StreamObserver<GroupAdminResponse> observer) {
    var begin =
        BeginRestore.newBuilder()
            .setRestoreId(request.getRestoreId())
            .addAllReservedRanges(request.getReservedRangesList())
            .addAllRanges(request.getFencedRangesList());
    sendResponse(observer, request.getGroup(), Command.newBuilder().setBeginRestore(begin));
  }

  @Override
  public void ingestFile(IngestFileRequest request, StreamObserver<GroupAdminResponse> observer) {
    Redirects.respondOrRedirect(
        observer,
        () -> {
          sink.replicateFile(request);
          return GroupAdminResponse.getDefaultInstance();
        });
  }

  @Override
  public void endRestore(EndRestoreRequest request, StreamObserver<GroupAdminResponse> observer) {
    var end = EndRestore.newBuilder().setRestoreId(request.getRestoreId());
    if (request.hasEndTs()) {
      end.setEndTs(request.getEndTs());
    }
    sendResponse(observer, request.getGroup(), Command.newBuilder().setEndRestore(end));
  }

  @Override
  public void listRestores(
      ListRestoresRequest request, StreamObserver<ListRestoresResponse> observer) {
    Redirects.respondOrRedirect(
        observer,
        () -> {
          HostedGroup group = groups.getLedGroup(new GroupId(request.getGroup()));
          group.awaitReadBarrier();
          return group.getStore().listRestores();
        },
        redirect -> ListRestoresResponse.newBuilder().setRedirect(redirect).build());
  }

  @Override
  public void leaseDiskSpace(
      LeaseDiskSpaceRequest request, StreamObserver<LeaseDiskSpaceResponse> observer) {
    RpcErrors.sendResponse(
        observer,
        () ->
            LeaseDiskSpaceResponse.newBuilder()
                .setGranted(diskSpaceLeases.tryAcquireLease(request.getByteCount()))
                .build());
  }

  private void sendResponse(
      StreamObserver<GroupAdminResponse> observer, int group, Command.Builder command) {
    Redirects.respondOrRedirect(
        observer,
        () -> {
          groups
              .getLedGroup(new GroupId(group))
              .executeCommand(command, ProposalPriority.IMMEDIATE);
          return GroupAdminResponse.getDefaultInstance();
        });
  }
}

package io.tidemark.node.move;

import io.grpc.stub.StreamObserver;
import io.tidemark.api.GroupId;
import io.tidemark.api.proto.GroupAdminResponse;
import io.tidemark.node.batch.Urgency;
import io.tidemark.node.group.HostedGroup;
import io.tidemark.node.group.HostedGroups;
import io.tidemark.node.peer.Redirects;
import io.tidemark.node.proto.ImportPageRequest;
import io.tidemark.node.proto.MoveTargetGrpc;
import io.tidemark.store.proto.Command;

/** Replicates the pages of incoming moves in their target groups. */
public final class MoveTargetService extends MoveTargetGrpc.MoveTargetImplBase {
  private final HostedGroups groups;
  private final Runnable installListener;

  /** Creates the service. {@code installListener} runs after a region has been installed. */
  public MoveTargetService(HostedGroups groups, Runnable installListener) {
    this.groups = groups;
    this.installListener = installListener;
  }

  @Override
  public void importPage(ImportPageRequest request, StreamObserver<GroupAdminResponse> observer) {
    Redirects.respondOrRedirect(
        observer,
        () -> {
          HostedGroup group = groups.getLedGroup(new GroupId(request.getGroup()));
          if (request.hasPage()) {
            group.executeCommand(
                Command.newBuilder().setImportMovePage(request.getPage()), Urgency.IMMEDIATE);
          }
          if (request.getPage().hasHandoff()) {
            installListener.run();
          }
          return GroupAdminResponse.getDefaultInstance();
        });
  }
}

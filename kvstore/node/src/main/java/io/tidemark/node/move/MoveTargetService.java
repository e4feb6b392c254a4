package io.tidemark.node.move;

import io.grpc.stub.StreamObserver;
import io.tidemark.api.GroupId;
import io.tidemark.api.proto.FileLocation;
import io.tidemark.api.proto.GroupAdminResponse;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.CommandResult;
import io.tidemark.engine.proto.MovePage;
import io.tidemark.node.batch.ProposalPriority;
import io.tidemark.node.group.HostedGroup;
import io.tidemark.node.group.HostedGroups;
import io.tidemark.node.ingest.FileReplicator;
import io.tidemark.node.peer.Redirects;
import io.tidemark.node.proto.ImportPageRequest;
import io.tidemark.node.proto.ListClaimsRequest;
import io.tidemark.node.proto.ListClaimsResponse;
import io.tidemark.node.proto.MoveTargetGrpc;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Replicates the pages of incoming moves in their target groups. */
public final class MoveTargetService extends MoveTargetGrpc.MoveTargetImplBase {
  private final HostedGroups groups;
  private final FileReplicator fileReplicator;
  private final Map<GroupId, ImportBudget> budgets = new ConcurrentHashMap<>();
  private final Runnable installListener;

  /** Creates the service. {@code installListener} runs after a region has been installed. */
  public MoveTargetService(
      HostedGroups groups, FileReplicator fileReplicator, Runnable installListener) {
    this.groups = groups;
    this.fileReplicator = fileReplicator;
    this.installListener = installListener;
  }

  @Override
  public void importPage(ImportPageRequest request, StreamObserver<GroupAdminResponse> observer) {
    Redirects.respondOrRedirect(
        observer,
        () -> {
          HostedGroup group = groups.getLedGroup(new GroupId(request.getGroup()));
          if (request.hasPage()) {
            replicatePage(group, PageCodec.decodePage(request), request.getStagedFile());
          }
          return GroupAdminResponse.getDefaultInstance();
        });
  }

  @Override
  public void listClaims(ListClaimsRequest request, StreamObserver<ListClaimsResponse> observer) {
    Redirects.respondOrRedirect(
        observer,
        () -> {
          CommandResult result =
              groups
                  .getGroup(new GroupId(request.getGroup()))
                  .executeRepairCommand(Command.newBuilder().setListRegionClaims(true));
          return ListClaimsResponse.newBuilder()
              .setClaims(result.getRegionClaims().toByteString())
              .build();
        },
        redirect -> ListClaimsResponse.newBuilder().setRedirect(redirect).build());
  }

  private void replicatePage(HostedGroup group, MovePage page, FileLocation stagedFile) {
    var command = Command.newBuilder().setImportMovePage(page);
    int fileBytes = page.getFile().size();
    ImportBudget budget = budgets.computeIfAbsent(group.getId(), _ -> new ImportBudget());
    if (page.hasAttachmentChecksum()) {
      budget.runWithinBudget(
          Math.toIntExact(stagedFile.getFile().getSizeBytes()),
          () -> group.executeFileCommand(command, stagedFile));
    } else if (fileBytes == 0) {
      group.executeCommand(command, ProposalPriority.IMMEDIATE);
    } else {
      budget.runWithinBudget(
          fileBytes, () -> fileReplicator.replicateCommand(group, command, fileBytes));
    }
    if (page.hasHandoff()) {
      installListener.run();
    }
  }
}

package io.tidemark.node.maintenance;

import io.tidemark.api.GroupId;
import io.tidemark.client.admin.ClusterAdmin;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.IncomingMove;
import io.tidemark.engine.proto.MovePage;
import io.tidemark.node.batch.ProposalPriority;
import io.tidemark.node.group.HostedGroup;

/**
 * Erases the rows of pre-copies that their source has aborted. The target asks the source, because
 * a move is usually aborted while its target is unreachable.
 */
record AbortedImportCollector(ClusterAdmin admin) {
  void collectImports(HostedGroup target) {
    for (IncomingMove move : target.getStore().listIncompleteImports()) {
      long firstActiveSequence =
          admin.describeGroup(new GroupId(move.getSourceGroup())).getFirstActiveMoveSequence();
      if (move.getSequence() < firstActiveSequence) {
        var page =
            MovePage.newBuilder()
                .setSourceGroup(move.getSourceGroup())
                .setFirstActiveSequence(firstActiveSequence);
        target.executeCommand(Command.newBuilder().setImportMovePage(page), ProposalPriority.PACED);
      }
    }
  }
}

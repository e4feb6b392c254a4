package io.tidemark.simulation.operation;

import static io.tidemark.simulation.operation.TargetGroup.OPERATION_ID;

import io.tidemark.engine.proto.BeginRestore;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.EndRestore;
import io.tidemark.restore.operation.OperationMachine.Action;
import io.tidemark.restore.operation.OperationMachine.GroupState;
import io.tidemark.restore.operation.OperationMachine.Phase;
import java.util.List;
import java.util.Random;

/** The calls of {@code RestoreOperation}. A fence also represents the files that are ingested. */
final class RestoreProcess extends SimulatedProcess {
  RestoreProcess(TargetCluster cluster, Random random, Runnable beginCall) {
    super(cluster, random, beginCall);
  }

  @Override
  List<GroupState> readGroups() {
    return readStates(cluster.listGroups());
  }

  @Override
  void runAction(Action action) {
    List<TargetGroup> groups = cluster.listGroups();
    switch (action) {
      case STAGE -> {
        var _ = callGroups(groups, group -> sendCommand(group, createFence(group)));
        recordStaging(Phase.COMMITTING);
      }
      case PROPOSE_COMMIT -> commitGroups(groups.subList(0, 1));
      case PROPOSE_ABORT -> endRestore(groups.subList(0, 1), EndRestore.newBuilder());
      case FINISH_GROUPS, END_EACH_GROUP -> commitGroups(groups);
      case ABORT_GROUPS -> endRestore(groups, EndRestore.newBuilder());
      default -> throw new AssertionError("a restore has no action " + action);
    }
  }

  private static Command.Builder createFence(TargetGroup group) {
    return Command.newBuilder()
        .setBeginRestore(
            BeginRestore.newBuilder()
                .setRestoreId(OPERATION_ID)
                .addRanges(group.getRange().toMessage()));
  }

  private void commitGroups(List<TargetGroup> groups) {
    endRestore(groups, EndRestore.newBuilder().setEndTs(cluster.fetchTimestamp()));
  }

  private void endRestore(List<TargetGroup> groups, EndRestore.Builder end) {
    var command = Command.newBuilder().setEndRestore(end.setRestoreId(OPERATION_ID));
    var _ = callGroups(groups, group -> sendCommand(group, command));
  }
}

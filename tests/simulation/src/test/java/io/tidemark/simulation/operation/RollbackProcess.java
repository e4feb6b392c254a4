package io.tidemark.simulation.operation;

import static io.tidemark.simulation.operation.TargetGroup.OPERATION_ID;
import static io.tidemark.simulation.operation.TargetGroup.WRITE_COUNT;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.proto.Mutation;
import io.tidemark.api.proto.RollbackFence;
import io.tidemark.api.proto.RollbackPlan;
import io.tidemark.api.proto.RollbackProgress;
import io.tidemark.api.proto.RollbackStep;
import io.tidemark.api.proto.RollbackWrites;
import io.tidemark.engine.proto.Command;
import io.tidemark.restore.operation.OperationMachine.Action;
import io.tidemark.restore.operation.OperationMachine.GroupState;
import io.tidemark.restore.operation.OperationMachine.Phase;
import io.tidemark.restore.operation.OperationMachine.Progress;
import java.util.List;
import java.util.Random;

/** The calls of {@code RollbackOperation} and of the store's adapter. */
final class RollbackProcess extends SimulatedProcess {
  private final List<TargetGroup> plan;

  /** Whether this process has read a record with the plan and the number of writes. */
  private boolean hasReadSummary;

  private boolean hasPlan;

  RollbackProcess(TargetCluster cluster, Random random, Runnable beginCall) {
    super(cluster, random, beginCall);
    plan = cluster.listWrittenGroups();
  }

  /** Does what the leader of a prepared group does without any command. */
  void runLeader() {
    beginCall();
    if (plan.stream().anyMatch(group -> group.getState() == GroupState.PREPARED)) {
      try {
        commitRollback(plan);
      } catch (InvalidInputException _) {
        // The leader tries again later.
      }
    }
  }

  @Override
  Progress readProgress() {
    Progress progress = super.readProgress();
    hasReadSummary |= phase == Phase.STAGED || phase == Phase.APPLIED;
    hasPlan |= hasReadSummary;
    return progress;
  }

  @Override
  List<GroupState> readGroups() {
    if (!hasPlan) {
      List<GroupState> states = readStates(cluster.listGroups());
      hasPlan = states.contains(GroupState.PREPARED);
      if (!hasPlan) {
        return states.stream().filter(state -> state != GroupState.ABSENT).toList();
      }
    }
    return readStates(plan);
  }

  @Override
  void runAction(Action action) {
    switch (action) {
      case STAGE -> stageWrites();
      case PROPOSE_COMMIT -> {
        checkWriteCount(plan);
        runStep(plan.subList(0, 1), createPrepare(plan));
      }
      case PROPOSE_ABORT, ABORT_GROUPS -> abortGroups();
      case APPLY_WRITES -> {
        commitRollback(plan);
        if (hasReadSummary) {
          checkWriteCount(plan);
          var _ = updatePhase(Phase.STAGED, Phase.APPLIED);
        }
      }
      case FINISH_GROUPS -> finishGroups(hasPlan ? plan : List.of());
      case END_EACH_GROUP -> {
        for (TargetGroup group : plan) {
          if (readStates(List.of(group)).contains(GroupState.PREPARED)) {
            commitRollback(List.of(group));
            finishGroups(List.of(group));
          }
        }
        abortGroups();
      }
      default -> throw new AssertionError("a rollback has no action " + action);
    }
  }

  private void stageWrites() {
    beginCall();
    List<TargetGroup> groups = cluster.locateRanges();
    var _ =
        callGroups(
            groups,
            group ->
                runStep(
                    group,
                    RollbackStep.newBuilder()
                        .setFence(
                            RollbackFence.newBuilder().addRanges(group.getRange().toMessage()))));
    for (int index = 0; index < WRITE_COUNT; index++) {
      for (TargetGroup group : groups) {
        var write =
            Mutation.newBuilder().setKey(ByteString.copyFromUtf8(group.getId() + "/" + index));
        runStep(
            group,
            RollbackStep.newBuilder().setStage(RollbackWrites.newBuilder().addMutations(write)));
      }
    }
    checkWriteCount(groups);
    recordStaging(Phase.STAGED);
  }

  private void checkWriteCount(List<TargetGroup> groups) {
    if (runStep(groups, RollbackStep.newBuilder()).stream()
        .anyMatch(progress -> progress.getStagedWriteCount() != WRITE_COUNT)) {
      throw new InvalidInputException("a group lacks staged writes");
    }
  }

  private void commitRollback(List<TargetGroup> groups) {
    runStep(groups.subList(0, 1), createPrepare(groups));
    runStep(groups.subList(1, groups.size()), createPrepare(groups));
    long commitTs =
        runStep(groups.getFirst(), RollbackStep.newBuilder().setCommit(cluster.fetchTimestamp()))
            .getCommitTs();
    runStep(groups, RollbackStep.newBuilder().setCommit(commitTs));
    for (int index = 0; index < WRITE_COUNT; index++) {
      runStep(groups, RollbackStep.newBuilder().setApply(index));
    }
    if (runStep(groups, RollbackStep.newBuilder()).stream()
        .anyMatch(it -> it.getCommitTs() != commitTs || it.getPendingChunkCount() > 0)) {
      throw new InvalidInputException("a group has not applied commit_ts=" + commitTs);
    }
  }

  private void finishGroups(List<TargetGroup> groups) {
    runStep(groups, RollbackStep.newBuilder().setFinish(cluster.fetchTimestamp()));
  }

  /** Stops at the first prepared group, unless an earlier one has finished. */
  private void abortGroups() {
    boolean isFinished = false;
    for (TargetGroup group : cluster.listGroups()) {
      try {
        isFinished |= runStep(group, RollbackStep.newBuilder().setAbort(true)).getFinished();
      } catch (InvalidInputException _) {
        if (!isFinished) {
          return;
        }
      }
    }
  }

  private static RollbackStep.Builder createPrepare(List<TargetGroup> groups) {
    var message = RollbackPlan.newBuilder();
    groups.forEach(group -> message.addGroups(group.getId().value()));
    return RollbackStep.newBuilder().setPrepare(message);
  }

  @CanIgnoreReturnValue
  private List<RollbackProgress> runStep(List<TargetGroup> groups, RollbackStep.Builder step) {
    return callGroups(groups, group -> runStep(group, step));
  }

  @CanIgnoreReturnValue
  private RollbackProgress runStep(TargetGroup group, RollbackStep.Builder step) {
    return sendCommand(
            group, Command.newBuilder().setRollbackStep(step.setRollbackId(OPERATION_ID)))
        .getRollback();
  }
}

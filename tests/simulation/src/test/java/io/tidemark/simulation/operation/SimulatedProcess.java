package io.tidemark.simulation.operation;

import static io.tidemark.simulation.check.Violations.checkProperty;

import io.tidemark.api.InvalidInputException;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.CommandResult;
import io.tidemark.restore.operation.OperationMachine;
import io.tidemark.restore.operation.OperationMachine.Action;
import io.tidemark.restore.operation.OperationMachine.GroupState;
import io.tidemark.restore.operation.OperationMachine.Intent;
import io.tidemark.restore.operation.OperationMachine.Outcome;
import io.tidemark.restore.operation.OperationMachine.Phase;
import io.tidemark.restore.operation.OperationMachine.Progress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;

/** A command or a server that runs the production {@link OperationMachine}, call by call. */
abstract class SimulatedProcess {
  private static final int MAX_STEP_COUNT = 50;

  final TargetCluster cluster;
  private final Random random;
  private final Runnable beginCall;

  /** The phase of the latest read. */
  Phase phase = Phase.UNRECORDED;

  SimulatedProcess(TargetCluster cluster, Random random, Runnable beginCall) {
    this.cluster = cluster;
    this.random = random;
    this.beginCall = beginCall;
  }

  static SimulatedProcess create(TargetCluster cluster, Random random, Runnable beginCall) {
    return cluster.getKind() == TargetCluster.Kind.RESTORE
        ? new RestoreProcess(cluster, random, beginCall)
        : new RollbackProcess(cluster, random, beginCall);
  }

  abstract List<GroupState> readGroups();

  /** Throws {@link InvalidInputException} if a group or the metadata refuses the action. */
  abstract void runAction(Action action);

  /** Returns empty if the staging has failed. The command then runs an abort. */
  final Optional<Outcome> runSteps(Intent intent) {
    var machine = new OperationMachine(intent);
    for (int stepCount = 0; ; stepCount++) {
      checkProperty(stepCount < MAX_STEP_COUNT, "intent %s reaches no outcome", intent);
      switch (machine.selectStep(readProgress())) {
        case Action.READ_GROUPS -> machine.recordGroups(readGroups());
        case Action action -> {
          boolean isAccepted = tryRunAction(action);
          if (!isAccepted && action == Action.STAGE) {
            return Optional.empty();
          }
          // The other actions ignore a refusal, which the next read of the groups explains.
          boolean isRefusable = action == Action.APPLY_WRITES || action == Action.FINISH_GROUPS;
          machine.recordAction(action, isAccepted || !isRefusable);
        }
        case Outcome outcome -> {
          if (outcome.hasEnded() && intent != Intent.RELEASE) {
            beginCall();
            cluster.setPhase(Phase.UNRECORDED);
          }
          return Optional.of(outcome);
        }
      }
    }
  }

  final void beginCall() {
    beginCall.run();
  }

  /** Changes the record if it has the phase {@code expected}, and returns its phase afterward. */
  final Phase updatePhase(Phase expected, Phase next) {
    beginCall();
    if (cluster.getPhase() == expected) {
      cluster.setPhase(next);
    }
    return cluster.getPhase();
  }

  final void recordStaging(Phase next) {
    Phase stored = updatePhase(Phase.STAGING, next);
    if (stored == Phase.UNRECORDED || stored == Phase.ABORTING) {
      throw new InvalidInputException("the record has phase " + stored);
    }
  }

  final CommandResult sendCommand(TargetGroup group, Command.Builder command) {
    beginCall();
    return group.applyCommand(command);
  }

  /** Models concurrent calls, which reach {@code groups} in any order. */
  final <T> List<T> callGroups(List<TargetGroup> groups, Function<TargetGroup, T> call) {
    List<TargetGroup> shuffled = new ArrayList<>(groups);
    Collections.shuffle(shuffled, random);
    return shuffled.stream().map(call).toList();
  }

  final List<GroupState> readStates(List<TargetGroup> groups) {
    return callGroups(
        groups,
        group -> {
          beginCall();
          return group.getState();
        });
  }

  Progress readProgress() {
    beginCall();
    phase = cluster.getPhase();
    beginCall();
    return new Progress(phase, cluster.hasRecordedLoss(), random.nextInt(10) > 0);
  }

  private boolean tryRunAction(Action action) {
    try {
      switch (action) {
        case RECORD_ABORT -> {
          var _ = updatePhase(phase, Phase.ABORTING);
        }
        case RECORD_LOSS -> {
          beginCall();
          cluster.recordLoss();
        }
        default -> runAction(action);
      }
      return true;
    } catch (InvalidInputException _) {
      return false;
    }
  }
}

package io.tidemark.restore.operation;

import static io.tidemark.restore.operation.OperationMachine.GroupState.ABSENT;
import static io.tidemark.restore.operation.OperationMachine.GroupState.COMMITTED;
import static io.tidemark.restore.operation.OperationMachine.GroupState.FENCED;
import static io.tidemark.restore.operation.OperationMachine.GroupState.PREPARED;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.restore.operation.OperationMachine.Action;
import io.tidemark.restore.operation.OperationMachine.GroupState;
import io.tidemark.restore.operation.OperationMachine.Intent;
import io.tidemark.restore.operation.OperationMachine.Outcome;
import io.tidemark.restore.operation.OperationMachine.Phase;
import io.tidemark.restore.operation.OperationMachine.Progress;
import io.tidemark.restore.operation.OperationMachine.Step;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The cases that {@code OperationSimulationTest} does not reach or does not distinguish. */
class OperationMachineTest {
  @Test
  void commitReportsAGroupThatHasErasedItsPart() {
    var machine = new OperationMachine(Intent.COMMIT);
    Progress progress = createProgress(Phase.COMMITTING);

    assertThat(selectStep(machine, progress, COMMITTED, ABSENT)).isEqualTo(Action.FINISH_GROUPS);
    machine.recordAction(Action.FINISH_GROUPS, /* isAccepted= */ true);

    assertThat(selectStep(machine, progress, COMMITTED, ABSENT)).isEqualTo(Outcome.PARTIAL);
  }

  @Test
  void commitWithoutARecordChangesNothingUnlessAGroupHasDecided() {
    Progress progress = createProgress(Phase.UNRECORDED);

    assertThat(selectStep(new OperationMachine(Intent.COMMIT), progress, ABSENT, FENCED))
        .isEqualTo(Outcome.UNKNOWN);
  }

  @Test
  void stagedOperationAbortsAfterAWriteLossOrWithoutItsPrecondition() {
    for (Progress progress :
        List.of(
            new Progress(
                Phase.STAGED, /* mayHaveLostWrites= */ true, /* isCommitPermitted= */ true),
            new Progress(
                Phase.STAGED, /* mayHaveLostWrites= */ false, /* isCommitPermitted= */ false))) {
      assertThat(selectStep(new OperationMachine(Intent.COMMIT), progress, FENCED))
          .isEqualTo(Action.PROPOSE_ABORT);
    }
  }

  @Test
  void onlyACommandFinishesACommitThatMayHaveLostWrites() {
    var progress =
        new Progress(Phase.APPLIED, /* mayHaveLostWrites= */ true, /* isCommitPermitted= */ true);
    assertThat(selectStep(new OperationMachine(Intent.RELEASE), progress, PREPARED))
        .isEqualTo(Outcome.REFUSED);

    var machine = new OperationMachine(Intent.COMMIT);
    assertThat(selectStep(machine, progress, PREPARED)).isEqualTo(Action.FINISH_GROUPS);
    machine.recordAction(Action.FINISH_GROUPS, /* isAccepted= */ true);
    assertThat(selectStep(machine, progress, COMMITTED)).isEqualTo(Outcome.UNVERIFIED);
  }

  @Test
  void stagingReadsNoGroup() {
    assertThat(new OperationMachine(Intent.COMMIT).selectStep(createProgress(Phase.STAGING)))
        .isEqualTo(Action.STAGE);
  }

  private static Step selectStep(
      OperationMachine machine, Progress progress, GroupState... states) {
    assertThat(machine.selectStep(progress)).isEqualTo(Action.READ_GROUPS);
    machine.recordGroups(List.of(states));
    return machine.selectStep(progress);
  }

  private static Progress createProgress(Phase phase) {
    return new Progress(phase, /* mayHaveLostWrites= */ false, /* isCommitPermitted= */ true);
  }
}

package io.tidemark.testkit.checker;

import static io.tidemark.testkit.checker.Guarantee.FENCED_PUBLISH;
import static io.tidemark.testkit.checker.Guarantee.FINAL_LIFECYCLE;
import static io.tidemark.testkit.checker.Guarantee.MONOTONIC_CHECKPOINT;

import com.google.common.collect.Streams;
import io.tidemark.testkit.recording.LifecycleEvent;
import io.tidemark.testkit.recording.LifecycleEvent.Task;
import java.util.List;
import java.util.Optional;

/** Checks the sequence of accepted writes to one incarnation's checkpoint object. */
record PublishChecker(Task task, List<LifecycleEvent> commands, Findings findings) {
  void checkWrites(List<CheckpointWrite> writes) {
    for (int index = 0; index < writes.size(); index++) {
      CheckpointWrite write = writes.get(index);
      findings.checkCondition(
          FINAL_LIFECYCLE,
          write.incarnation().equals(task.incarnation())
              && write.startTs() == task.startTs()
              && (write.checkpointTs() == 0
                  || (index > 0 && write.checkpointTs() >= task.startTs())),
          "%s does not start from the registration %s",
          write,
          task);
      if (index > 0) {
        checkTransition(writes.get(index - 1), write);
      }
    }
  }

  /** Requires that storage held the state of each command when the command was acknowledged. */
  void checkAcknowledgements(List<CheckpointWrite> writes) {
    for (LifecycleEvent command : commands) {
      String expectedState =
          switch (command.action()) {
            case START, RESUME -> "running";
            case PAUSE -> "paused";
            case REMOVE -> "removed";
          };
      Optional<String> storedState =
          Streams.findLast(
              writes.stream()
                  .filter(write -> write.event().answeredNanos() <= command.acknowledgedNanos())
                  .map(CheckpointWrite::state));
      findings.checkCondition(
          FINAL_LIFECYCLE,
          storedState.equals(Optional.of(expectedState)),
          "%s was acknowledged while the stored state was %s",
          command,
          storedState.orElse("absent"));
    }
  }

  private void checkTransition(CheckpointWrite previous, CheckpointWrite write) {
    findings.checkCondition(
        MONOTONIC_CHECKPOINT,
        write.checkpointTs() >= previous.checkpointTs(),
        "%s lowers the checkpoint of %s",
        write,
        previous);
    findings.checkCondition(
        FENCED_PUBLISH,
        write.ownerEpoch() >= previous.ownerEpoch(),
        "%s lowers the epoch of %s",
        write,
        previous);
    findings.checkCondition(
        FINAL_LIFECYCLE, !previous.state().equals("removed"), "%s follows the removal", write);
    if (write.checkpointTs() != previous.checkpointTs()) {
      findings.checkCondition(
          FENCED_PUBLISH,
          write.ownerEpoch() == previous.ownerEpoch()
              && write.event().source().equals(previous.owner()),
          "%s is not from the owner of %s",
          write,
          previous);
      findings.checkCondition(
          FINAL_LIFECYCLE,
          mayPublishAt(write.event().answeredNanos()),
          "%s follows an acknowledged pause or removal",
          write);
    }
  }

  /**
   * A resume permits publishing from its invocation; a stop forbids it from its acknowledgement.
   */
  private boolean mayPublishAt(long nanos) {
    boolean permitted = true;
    for (LifecycleEvent command : commands) {
      switch (command.action()) {
        case START, RESUME -> permitted |= command.invokedNanos() <= nanos;
        case PAUSE, REMOVE -> permitted &= nanos < command.acknowledgedNanos();
      }
    }
    return permitted;
  }
}

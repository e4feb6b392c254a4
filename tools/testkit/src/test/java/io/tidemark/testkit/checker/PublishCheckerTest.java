package io.tidemark.testkit.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.checker.Findings.Violation;
import io.tidemark.testkit.recording.LifecycleEvent;
import io.tidemark.testkit.recording.LifecycleEvent.Action;
import io.tidemark.testkit.recording.LifecycleEvent.Task;
import io.tidemark.testkit.recording.StorageEvent;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PublishCheckerTest {
  private static final Task TASK = new Task("main", "first", 100, List.of(), null, "");

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "valid publish, running, 5, a, 7, 130,",
    "valid claim during a pause, paused, 25, b, 8, 120,",
    "publish after resume is invoked, running, 35, a, 7, 130,",
    "decrease, running, 5, a, 7, 110, MONOTONIC_CHECKPOINT",
    "publish by a deposed owner, running, 5, b, 7, 130, FENCED_PUBLISH",
    "publish without a claim, running, 5, b, 8, 130, FENCED_PUBLISH",
    "claim with an old epoch, running, 5, b, 6, 120, FENCED_PUBLISH",
    "publish during a pause, running, 25, a, 7, 130, FINAL_LIFECYCLE",
    "publish after an acknowledged removal, running, 65, a, 7, 130, FINAL_LIFECYCLE",
    "write over a removal, removed, 5, a, 7, 120, FINAL_LIFECYCLE",
  })
  void classifiesWrite(
      String description,
      String previousState,
      long nanos,
      String source,
      long epoch,
      long checkpointTs,
      Guarantee expected) {
    var findings = new Findings();
    var commands =
        List.of(
            new LifecycleEvent(Action.PAUSE, TASK, 10, 20),
            new LifecycleEvent(Action.RESUME, TASK, 30, 40),
            new LifecycleEvent(Action.REMOVE, TASK, 50, 60));
    new PublishChecker(TASK, commands, findings)
        .checkWrites(
            List.of(
                createWrite("running", 1, "a", 7, 0),
                createWrite(previousState, 2, "a", 7, 120),
                createWrite("running", nanos, source, epoch, checkpointTs)));

    assertThat(findings.getViolations())
        .map(Violation::guarantee)
        .as(description)
        .isEqualTo(expected == null ? List.of() : List.of(expected));
  }

  @ParameterizedTest
  @CsvSource({"55, 0", "65, 1"})
  void requiresStoredRemovalBeforeItsAcknowledgement(long removalNanos, int violationCount) {
    var findings = new Findings();
    new PublishChecker(TASK, List.of(new LifecycleEvent(Action.REMOVE, TASK, 50, 60)), findings)
        .checkAcknowledgements(
            List.of(
                createWrite("running", 1, "a", 7, 0),
                createWrite("removed", removalNanos, "a", 7, 0)));

    assertThat(findings.getViolations()).hasSize(violationCount);
  }

  private static CheckpointWrite createWrite(
      String state, long nanos, String source, long epoch, long checkpointTs) {
    var event = new StorageEvent(source, "main/first/checkpoint.json", "0", 200, nanos, nanos);
    return new CheckpointWrite(event, "first", state, 100, checkpointTs, source, epoch);
  }
}

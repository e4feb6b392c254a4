package io.tidemark.registry.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RegistryStateTest {
  private static final KeyRanges LOW_RANGES = KeyRanges.of(KeyRange.ofUtf8("a", "m"));
  private static final KeyRanges HIGH_RANGES = KeyRanges.of(KeyRange.ofUtf8("m", "z"));

  private final TaskSpec spec = createSpec("ledger", 100, LOW_RANGES);
  private final IncarnationId incarnation = spec.incarnation();
  private final RegistryState registered = RegistryState.EMPTY.registerTask(spec);

  @Test
  void repeatedRegistrationChangesNothingAndDuplicateNameIsRefused() {
    assertThat(registered.registerTask(spec)).isEqualTo(registered);
    assertThatThrownBy(() -> registered.registerTask(createSpec("ledger", 100, HIGH_RANGES)))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("'ledger' already exists");
  }

  @Test
  void unpublishedTaskHoldsRetentionAndGarbageCollection() {
    RegistryState state = registered.raiseRetention(500, Map.of());
    assertThat(List.of(state.retentionTs(), state.gcTs())).containsExactly(100L, 100L);
  }

  @Test
  void publishedTaskHoldsOnlyRetentionEvenWhilePaused() {
    RegistryState state =
        registered
            .setIntent(incarnation, TaskIntent.PAUSE)
            .raiseRetention(500, Map.of(incarnation, 200L));
    assertThat(List.of(state.retentionTs(), state.gcTs())).containsExactly(200L, 500L);
    assertThat(state.raiseRetention(500, Map.of(incarnation, 150L)))
        .as("a stale checkpoint")
        .isEqualTo(state);
    assertThat(state.raiseRetention(600, Map.of()).retentionTs()).isEqualTo(200);
    assertThatThrownBy(() -> state.registerTask(createSpec("late", 499, LOW_RANGES)))
        .hasMessageContaining("below the retained history");
  }

  @Test
  void removalFreesTheNameAndEndsHoldsBeforeItFinishes() {
    RegistryState removing = registered.setIntent(incarnation, TaskIntent.REMOVE);
    assertThat(removing.raiseRetention(500, Map.of()).retentionTs()).isEqualTo(500);

    TaskSpec successor = createSpec("ledger", 50, LOW_RANGES);
    RegistryState state =
        removing
            .registerTask(successor)
            .setIntent(incarnation, TaskIntent.REMOVE)
            .finishRemoval(incarnation);
    assertThat(state.tasks()).extracting(TaskRecord::spec).containsExactly(successor);
    assertThat(state.raiseRetention(500, Map.of(incarnation, 400L)).retentionTs()).isEqualTo(50);
    assertThatThrownBy(() -> removing.setIntent(incarnation, TaskIntent.RUN))
        .hasMessageContaining("removed");
  }

  @Test
  void finishRemovalKeepsLiveTask() {
    assertThat(registered.finishRemoval(incarnation)).isEqualTo(registered);
  }

  @Test
  void failureIsFinalAndRaisesTheIntentVersion() {
    RegistryState failed = registered.failTask(incarnation, "backlog limit");
    assertThat(failed.listLiveIncarnations()).isEmpty();
    assertThat(failed.findTask(incarnation).orElseThrow().intentVersion()).isEqualTo(2);
    assertThat(failed.failTask(incarnation, "another reason")).isEqualTo(failed);
    assertThatThrownBy(() -> failed.setIntent(incarnation, TaskIntent.RUN))
        .hasMessageContaining("backlog limit");
  }

  @Test
  void restoreAndTaskExcludeEachOtherOnOverlappingRanges() {
    assertThatThrownBy(
            () ->
                registered.reserveRestore(
                    new RestoreReservation("r", KeyRanges.ALL, incarnation, 7)))
        .hasMessageContaining("task 'ledger'");

    RegistryState restoring =
        registered.reserveRestore(new RestoreReservation("r", HIGH_RANGES, incarnation, 7));
    assertThatThrownBy(() -> restoring.registerTask(createSpec("high", 900, HIGH_RANGES)))
        .hasMessageContaining("in progress");
    assertThatThrownBy(
            () ->
                restoring.reserveRestore(new RestoreReservation("s", HIGH_RANGES, incarnation, 8)))
        .hasMessageContaining("in progress");

    RegistryState restored = restoring.finishRestore("r", 300);
    assertThatThrownBy(() -> restored.registerTask(createSpec("high", 299, HIGH_RANGES)))
        .hasMessageContaining("before the end of a restore");
    assertThat(restored.registerTask(createSpec("high", 300, HIGH_RANGES)).tasks()).hasSize(2);
    assertThat(restored.raiseRetention(299, Map.of(incarnation, 400L)).restores()).hasSize(1);
    assertThat(restored.raiseRetention(300, Map.of(incarnation, 400L)).restores()).isEmpty();
  }

  @Test
  void taskStartsOnTheRangesOfAFinishedRestoreThatUsedMostOfTheSizeLimit() {
    var ranges =
        new KeyRanges(
            IntStream.range(1000, 5000)
                .mapToObj(index -> KeyRange.ofPrefix(Key.ofUtf8("tenant/" + index + "/")))
                .toList());
    RegistryState restored =
        RegistryState.EMPTY
            .reserveRestore(new RestoreReservation("r", ranges, incarnation, 7))
            .finishRestore("r", 300);

    assertThat(restored.registerTask(createSpec("ledger", 300, ranges)).tasks()).hasSize(1);
    assertThatThrownBy(() -> restored.registerTask(createSpec("ledger", 299, ranges)))
        .hasMessageContaining("before the end of a restore");
  }

  @Test
  void pausedTaskDoesNotKeepFinishedRestores() {
    RegistryState restored =
        registered
            .reserveRestore(new RestoreReservation("r", HIGH_RANGES, incarnation, 7))
            .finishRestore("r", 300);

    assertThat(restored.raiseRetention(300, Map.of(incarnation, 200L)).restores()).isEmpty();
  }

  @Test
  void refusesRangesPastTheSizeLimit() {
    var ranges =
        new KeyRanges(
            IntStream.range(100, 200)
                .mapToObj(index -> KeyRange.ofPrefix(Key.ofUtf8(index + "k".repeat(1000))))
                .toList());
    assertThatThrownBy(() -> registered.registerTask(createSpec("large", 100, ranges)))
        .hasMessageContaining("the limit is 131072 bytes");
  }

  @Test
  void recoveredChildFailsForEveryRestoreExceptItsOwnActiveOne() {
    var restore = new RestoreReservation("own", LOW_RANGES, incarnation, 50);
    var childSpec =
        new TaskSpec(
            spec.name(),
            restore.deriveChildId(),
            spec.storageUrl(),
            100,
            LOW_RANGES,
            spec.flushInterval());
    RegistryState oldState = RegistryState.EMPTY.reserveRestore(restore);
    TaskRecord child = oldState.registerContinuation("own", childSpec).tasks().getFirst();

    assertThat(oldState.recoverTask(child).listLiveTasks()).containsExactly(child);
    // That end may have been an abort.
    assertThat(oldState.finishRestore("own", 200).recoverTask(child).listLiveTasks()).isEmpty();
    assertThat(
            RegistryState.EMPTY
                .reserveRestore(new RestoreReservation("other", LOW_RANGES, incarnation, 50))
                .recoverTask(child)
                .listLiveTasks())
        .isEmpty();
  }

  private static TaskSpec createSpec(String name, long startTs, KeyRanges ranges) {
    return new TaskSpec(
        new TaskName(name),
        IncarnationId.generate(),
        "file:///backup",
        startTs,
        ranges,
        Duration.ofSeconds(2));
  }

  @Test
  void recoversAForgottenCommandButNeverUndoesALaterOne() {
    RegistryState recovered = registered.recoverIntent(incarnation, TaskIntent.PAUSE, 20);
    assertThat(recovered.findTask(incarnation)).map(TaskRecord::intent).hasValue(TaskIntent.PAUSE);

    RegistryState resumed = recovered.setIntent(incarnation, TaskIntent.RUN);
    assertThat(resumed.findTask(incarnation)).map(TaskRecord::intentVersion).hasValue(21L);
    assertThat(resumed.recoverIntent(incarnation, TaskIntent.PAUSE, 20)).isEqualTo(resumed);
  }
}

package io.tidemark.metadata.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Tasks that start on other ranges while a restore that continues its backup is loading. */
class ContinuationCapacityTest {
  private static final KeyRanges RESTORED_RANGES = KeyRanges.of(KeyRange.ofUtf8("a", "m"));
  private static final KeyRanges OTHER_RANGES = KeyRanges.of(KeyRange.ofUtf8("m", "z"));

  @Test
  void childTakesTheEntryOfItsRestoreInAFullRegistry() {
    RegistryState state =
        RegistryState.EMPTY.reserveRestore(
            new RestoreReservation("restore", RESTORED_RANGES, IncarnationId.generate(), 50));
    for (int count = 1; count < RegistryState.MAX_ENTRY_COUNT; count++) {
      state = state.registerTask(createSpec("task-" + count, OTHER_RANGES));
    }
    RegistryState full = state;
    assertThatThrownBy(() -> full.registerTask(createSpec("last", OTHER_RANGES)))
        .hasMessageContaining("the limit is");
    TaskSpec child = createSpec("payments", RESTORED_RANGES);

    assertThat(full.registerContinuation("restore", child).listLiveIncarnations())
        .contains(child.incarnation());
  }

  /** Expected to fail: a reservation does not hold the name of its child. */
  @Test
  void knownIssueTaskWithTheNameOfTheChildBlocksItsRegistration() {
    RegistryState state =
        RegistryState.EMPTY
            .reserveRestore(
                new RestoreReservation("restore", RESTORED_RANGES, IncarnationId.generate(), 50))
            .registerTask(createSpec("payments", OTHER_RANGES));

    Throwable failure =
        catchThrowable(
            () -> state.registerContinuation("restore", createSpec("payments", RESTORED_RANGES)));

    assertThatThrownBy(() -> assertThat(failure).isNull())
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("task 'payments' already exists");
  }

  private static TaskSpec createSpec(String name, KeyRanges ranges) {
    return new TaskSpec(
        new TaskName(name),
        IncarnationId.generate(),
        "file:///backups",
        /* startTs= */ 100,
        ranges,
        Duration.ofSeconds(1));
  }
}

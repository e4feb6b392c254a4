package io.tidemark.coordinator.heap;

import static io.tidemark.coordinator.Fixtures.SPEC;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.metadata.task.RegistryState;
import io.tidemark.metadata.task.TaskIntent;
import io.tidemark.metadata.task.TaskSpec;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapBudgetTest {
  @ParameterizedTest
  @CsvSource({
    "300, 600000, 10, '', 38",
    "300, 600000, 100, '', 7",
    "300, 600000, 10, 1250, 121",
    "3000, 6000000, 10, '', 3"
  })
  void admitsTasksUpToHalfOfTheHeap(
      int nodeCount, int regionCount, int keyBytes, String taskEndKey, int expectedTaskCount) {
    HeapBudget budget = createBudget(nodeCount, regionCount, keyBytes);
    var ranges = KeyRanges.of(KeyRange.ofUtf8("", taskEndKey));

    assertThatNoException()
        .isThrownBy(() -> budget.checkTasks(createRegistry(nCopies(expectedTaskCount, ranges))));
    assertThatThrownBy(
            () -> budget.checkTasks(createRegistry(nCopies(expectedTaskCount + 1, ranges))))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContainingAll((expectedTaskCount + 1) + " tasks", "2048 MiB", "-Xmx");
  }

  @Test
  void suspendsTheLargestAndNewestTaskUntilItClearlyFitsAgain() {
    KeyRanges smallRanges = KeyRanges.of(KeyRange.ofUtf8("", "1001"));
    RegistryState registry = createRegistry(List.of(KeyRanges.ALL, KeyRanges.ALL, smallRanges));
    Set<IncarnationId> secondTask = Set.of(new IncarnationId("task-1"));

    // 55%, 63% and 71% of the heap.
    assertThat(createBudget(3, 14_000_000, 10).selectSuspendedTasks(registry, secondTask))
        .isEmpty();
    HeapBudget nearlyFull = createBudget(3, 16_000_000, 10);
    assertThat(nearlyFull.selectSuspendedTasks(registry, Set.of())).isEmpty();
    assertThat(nearlyFull.selectSuspendedTasks(registry, secondTask)).isEqualTo(secondTask);
    assertThat(createBudget(3, 18_000_000, 10).selectSuspendedTasks(registry, Set.of()))
        .isEqualTo(secondTask);
  }

  @Test
  void suspendsAFailedTaskBeforeALiveOne() {
    var firstTask = new IncarnationId("task-0");
    RegistryState registry =
        createRegistry(nCopies(2, KeyRanges.ALL)).failTask(firstTask, "backlog limit");

    assertThat(createBudget(3, 18_000_000, 10).selectSuspendedTasks(registry, Set.of()))
        .containsExactly(firstTask);
  }

  @Test
  void suspendsAnOlderPausedTaskInsteadOfARunningOne() {
    var pausedTask = new IncarnationId("task-0");
    RegistryState registry =
        createRegistry(nCopies(2, KeyRanges.ALL)).setIntent(pausedTask, TaskIntent.PAUSE);
    HeapBudget budget = createBudget(3, 18_000_000, 10);

    assertThat(budget.selectSuspendedTasks(registry, Set.of())).containsExactly(pausedTask);
    assertThat(budget.selectSuspendedTasks(registry, Set.of(new IncarnationId("task-1"))))
        .containsExactly(pausedTask);
  }

  @Test
  void neverSuspendsTheLastRunningTask() {
    // Each task needs 71% of the heap.
    HeapBudget budget = createBudget(3, 36_000_000, 10);
    RegistryState singleTask = createRegistry(List.of(KeyRanges.ALL));

    assertThat(budget.selectSuspendedTasks(singleTask, Set.of())).isEmpty();
    assertThat(budget.selectSuspendedTasks(singleTask, singleTask.listLiveIncarnations()))
        .isEmpty();
    assertThat(budget.selectSuspendedTasks(createRegistry(nCopies(2, KeyRanges.ALL)), Set.of()))
        .containsExactly(new IncarnationId("task-1"));
  }

  /** The heap is 4 GiB. The keys of the 1,000 sampled regions start with the numbers from 1000. */
  private static HeapBudget createBudget(int nodeCount, int regionCount, int keyBytes) {
    String suffix = "x".repeat(keyBytes - 4);
    List<KeyRange> regions =
        IntStream.range(1000, 2000)
            .mapToObj(number -> KeyRange.ofUtf8(number + suffix, (number + 1) + suffix))
            .toList();
    return new HeapBudget(4L << 30, nodeCount, regions, regionCount / 1000.0);
  }

  private static RegistryState createRegistry(List<KeyRanges> taskRanges) {
    RegistryState registry = RegistryState.EMPTY;
    for (int index = 0; index < taskRanges.size(); index++) {
      String name = "task-" + index;
      registry =
          registry.registerTask(
              new TaskSpec(
                  new TaskName(name),
                  new IncarnationId(name),
                  SPEC.storageUrl(),
                  SPEC.startTs(),
                  taskRanges.get(index),
                  SPEC.flushInterval(),
                  /* retention= */ null,
                  /* keysetPath= */ null));
    }
    return registry;
  }
}

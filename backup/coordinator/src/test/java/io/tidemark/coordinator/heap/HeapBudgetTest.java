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
import io.tidemark.api.store.KeyRangeSample;
import io.tidemark.registry.task.RegistryState;
import io.tidemark.registry.task.TaskIntent;
import io.tidemark.registry.task.TaskSpec;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapBudgetTest {
  @ParameterizedTest
  @CsvSource({
    "300, 600000, 10, '', 40",
    "300, 600000, 100, '', 7",
    "300, 600000, 10, 1250, 129",
    "3000, 6000000, 10, '', 4"
  })
  void admitsTasksUpToTheLimit(
      int nodeCount, int regionCount, int keyBytes, String taskEndKey, int expectedTaskCount) {
    HeapBudget budget = createBudget(nodeCount, regionCount, keyBytes);
    var ranges = KeyRanges.of(KeyRange.ofUtf8("", taskEndKey));

    assertThatNoException()
        .isThrownBy(() -> budget.checkTasks(createRegistry(nCopies(expectedTaskCount, ranges))));
    assertThatThrownBy(
            () -> budget.checkTasks(createRegistry(nCopies(expectedTaskCount + 1, ranges))))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContainingAll((expectedTaskCount + 1) + " tasks", "1843 MiB", "-Xmx");
  }

  @ParameterizedTest
  @CsvSource({"300, 600000, 10, 34, 40", "300, 600000, 100, 6, 7", "3000, 6000000, 10, 1, 4"})
  void admissionCountsTheDependenciesOfEveryPairOfGroups(
      int groupCount, int regionCount, int keyBytes, int expectedTaskCount, int runningTaskCount) {
    HeapBudget budget = createBudget(groupCount, regionCount, keyBytes, groupCount);

    assertThatNoException()
        .isThrownBy(
            () -> budget.checkTasks(createRegistry(nCopies(expectedTaskCount, KeyRanges.ALL))));
    assertThatThrownBy(
            () -> budget.checkTasks(createRegistry(nCopies(expectedTaskCount + 1, KeyRanges.ALL))))
        .isInstanceOf(InvalidInputException.class);
    assertThat(
            budget.selectSuspendedTasks(
                createRegistry(nCopies(runningTaskCount, KeyRanges.ALL)), Map.of(), Set.of()))
        .as("of the tasks that an earlier release has admitted")
        .isEmpty();
  }

  @Test
  void suspendsTheLargestAndNewestTaskUntilItClearlyFitsAgain() {
    KeyRanges smallRanges = KeyRanges.of(KeyRange.ofUtf8("", "1001"));
    RegistryState registry = createRegistry(List.of(KeyRanges.ALL, KeyRanges.ALL, smallRanges));
    Set<IncarnationId> secondTask = Set.of(new IncarnationId("task-1"));

    // 45%, 53% and 60% of the heap.
    assertThat(createBudget(3, 13_800_000, 10).selectSuspendedTasks(registry, Map.of(), secondTask))
        .isEmpty();
    HeapBudget nearlyFull = createBudget(3, 16_000_000, 10);
    assertThat(nearlyFull.selectSuspendedTasks(registry, Map.of(), Set.of())).isEmpty();
    assertThat(nearlyFull.selectSuspendedTasks(registry, Map.of(), secondTask))
        .isEqualTo(secondTask);
    assertThat(createBudget(3, 18_200_000, 10).selectSuspendedTasks(registry, Map.of(), Set.of()))
        .isEqualTo(secondTask);
  }

  @Test
  void suspendsTheNewestOfEqualTasksAlthoughItsCountLags() {
    RegistryState registry = createRegistry(nCopies(2, KeyRanges.ALL));
    var newestTask = new IncarnationId("task-1");
    Map<IncarnationId, Long> counts =
        Map.of(new IncarnationId("task-0"), 2L << 30, newestTask, 1L << 30);

    assertThat(createBudget(3, 1000, 10).selectSuspendedTasks(registry, counts, Set.of()))
        .containsExactly(newestTask);
  }

  @Test
  void countedBytesOverrideTheSampleInBothDirections() {
    // Both tasks contain every sampled region.
    RegistryState registry =
        createRegistry(List.of(KeyRanges.ALL, KeyRanges.of(KeyRange.ofUtf8("", "9"))));
    var firstTask = new IncarnationId("task-0");
    var secondTask = new IncarnationId("task-1");
    Map<IncarnationId, Long> smallCounts = Map.of(firstTask, 1L << 30, secondTask, 1L << 30);
    Map<IncarnationId, Long> largeCounts = Map.of(firstTask, 2L << 30, secondTask, 1L << 30);
    HeapBudget largeSample = createBudget(3, 43_200_000, 10);
    HeapBudget smallSample = createBudget(3, 1000, 10);

    assertThat(largeSample.selectSuspendedTasks(registry, smallCounts, Set.of())).isEmpty();
    assertThat(smallSample.selectSuspendedTasks(registry, largeCounts, Set.of()))
        .containsExactly(firstTask);
    assertThat(largeSample.selectSuspendedTasks(registry, largeCounts, Set.of(firstTask)))
        .containsExactly(firstTask);
    assertThat(smallSample.selectSuspendedTasks(registry, largeCounts, Set.of(firstTask)))
        .as("after the suspended task's regions have merged")
        .isEmpty();
  }

  @Test
  void suspendsAFailedTaskBeforeALiveOne() {
    var firstTask = new IncarnationId("task-0");
    RegistryState registry =
        createRegistry(nCopies(2, KeyRanges.ALL)).failTask(firstTask, "backlog limit");

    assertThat(createBudget(3, 18_200_000, 10).selectSuspendedTasks(registry, Map.of(), Set.of()))
        .containsExactly(firstTask);
  }

  @Test
  void suspendsAnOlderPausedTaskInsteadOfARunningOne() {
    var pausedTask = new IncarnationId("task-0");
    RegistryState registry =
        createRegistry(nCopies(2, KeyRanges.ALL)).setIntent(pausedTask, TaskIntent.PAUSE);
    HeapBudget budget = createBudget(3, 18_200_000, 10);

    assertThat(budget.selectSuspendedTasks(registry, Map.of(), Set.of()))
        .containsExactly(pausedTask);
    assertThat(budget.selectSuspendedTasks(registry, Map.of(), Set.of(new IncarnationId("task-1"))))
        .containsExactly(pausedTask);
  }

  @Test
  void keepsTheLastRunningTaskBeyondTheCommonLimit() {
    // Each task needs 71% of the heap.
    HeapBudget budget = createBudget(3, 43_200_000, 10);
    RegistryState singleTask = createRegistry(List.of(KeyRanges.ALL));

    assertThat(budget.selectSuspendedTasks(singleTask, Map.of(), Set.of())).isEmpty();
    assertThat(budget.selectSuspendedTasks(singleTask, Map.of(), singleTask.listLiveIncarnations()))
        .isEmpty();
    assertThat(
            budget.selectSuspendedTasks(
                createRegistry(nCopies(2, KeyRanges.ALL)), Map.of(), Set.of()))
        .containsExactly(new IncarnationId("task-1"));
  }

  @Test
  void suspendsALastTaskThatExceedsTheHeap() {
    HeapBudget budget = createBudget(3, 90_000_000, 10);
    RegistryState registry = createRegistry(List.of(KeyRanges.ALL));
    assertThat(budget.countBytes(registry, Map.of(), Set.of())).isGreaterThan(4L << 30);

    Set<IncarnationId> suspendedTasks = budget.selectSuspendedTasks(registry, Map.of(), Set.of());

    assertThat(suspendedTasks).isEqualTo(registry.listLiveIncarnations());
  }

  /** Expected to fail: the owner keeps each task's coverage in its heap, and so stalls the task. */
  @Test
  void knownIssueAdmittedTaskIsSuspendedOnceItOutgrowsTheHeap() {
    HeapBudget budget = createBudget(3, 1000, 10);
    RegistryState registry = createRegistry(List.of(KeyRanges.ALL));
    budget.checkTasks(registry);

    Set<IncarnationId> suspendedTasks =
        budget.selectSuspendedTasks(
            registry, Map.of(new IncarnationId("task-0"), 4L << 30), Set.of());

    assertThatThrownBy(() -> assertThat(suspendedTasks).isEmpty())
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("task-0");
  }

  /** The heap is 4 GiB. The keys of the 1,000 sampled regions start with the numbers from 1000. */
  private static HeapBudget createBudget(int nodeCount, int regionCount, int keyBytes) {
    return createBudget(nodeCount, regionCount, keyBytes, /* groupCount= */ 0);
  }

  private static HeapBudget createBudget(
      int nodeCount, int regionCount, int keyBytes, int groupCount) {
    String suffix = "x".repeat(keyBytes - 4);
    List<KeyRange> regions =
        IntStream.range(1000, 2000)
            .mapToObj(number -> KeyRange.ofUtf8(number + suffix, (number + 1) + suffix))
            .toList();
    return new HeapBudget(
        4L << 30, nodeCount, new KeyRangeSample(regions, regionCount / 1000.0, groupCount));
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
                  SPEC.flushInterval()));
    }
    return registry;
  }
}

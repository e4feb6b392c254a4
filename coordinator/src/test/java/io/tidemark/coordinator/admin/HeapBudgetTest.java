package io.tidemark.coordinator.admin;

import static io.tidemark.coordinator.Fixtures.SPEC;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.api.proto.RegionSample;
import io.tidemark.metadata.task.RegistryState;
import io.tidemark.metadata.task.TaskSpec;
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
    var budget = new HeapBudget(4L << 30, nodeCount, createSample(regionCount, keyBytes));
    var ranges = KeyRanges.of(KeyRange.ofUtf8("", taskEndKey));

    assertThatNoException()
        .isThrownBy(() -> budget.checkTasks(createRegistry(expectedTaskCount, ranges)));
    assertThatThrownBy(() -> budget.checkTasks(createRegistry(expectedTaskCount + 1, ranges)))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContainingAll((expectedTaskCount + 1) + " tasks", "2048 MiB", "-Xmx");
  }

  /** Returns 1,000 regions whose keys start with the numbers from 1000. */
  private static RegionSample createSample(int regionCount, int keyBytes) {
    var sample = RegionSample.newBuilder().setWeight(regionCount / 1000.0);
    String suffix = "x".repeat(keyBytes - 4);
    for (int number = 1000; number < 2000; number++) {
      sample.addRegions(KeyRange.ofUtf8(number + suffix, (number + 1) + suffix).toMessage());
    }
    return sample.build();
  }

  private static RegistryState createRegistry(int taskCount, KeyRanges ranges) {
    RegistryState registry = RegistryState.EMPTY;
    for (int index = 0; index < taskCount; index++) {
      String name = "task-" + index;
      registry =
          registry.registerTask(
              new TaskSpec(
                  new TaskName(name),
                  new IncarnationId(name),
                  SPEC.storageUrl(),
                  SPEC.startTs(),
                  ranges,
                  SPEC.flushInterval(),
                  /* retention= */ null,
                  /* keysetPath= */ null));
    }
    return registry;
  }
}

package io.tidemark.coordinator.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.registry.task.TaskSpec;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class TaskOptionsTest {
  @ParameterizedTest
  @CsvSource({"1, 250", "16, 250", "17, 160", "300, 160"})
  void defaultFlushIntervalIsShorterInALargeCluster(int nodeCount, long expectedMillis) {
    assertThat(TaskSpec.chooseFlushInterval(nodeCount)).hasMillis(expectedMillis);
  }
}

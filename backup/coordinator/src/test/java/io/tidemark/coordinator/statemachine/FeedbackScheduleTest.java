package io.tidemark.coordinator.statemachine;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FeedbackScheduleTest {
  @ParameterizedTest
  @CsvSource({"3, 1000, 3", "30, 1000, 30", "300, 2000, 30", "1000, 7500, 43", "5000, 10000, 50"})
  void everyNodeReceivesFeedbackRegularlyInSmallBatches(
      int nodeCount, long maxGapMillis, int maxBatchSize) {
    Set<String> nodes = IntStream.range(0, nodeCount).mapToObj(id -> "node-" + id).collect(toSet());
    var schedule = new FeedbackSchedule(/* nowNanos= */ 0);
    schedule.setNodes(nodes);
    Map<String, Long> lastMillis = new HashMap<>();
    for (long millis = 0; millis <= 30_000; millis += 100) {
      List<String> batch = schedule.takeDueNodes(MILLISECONDS.toNanos(millis));
      assertThat(batch).hasSizeLessThanOrEqualTo(maxBatchSize);
      for (String node : batch) {
        assertThat(millis - lastMillis.getOrDefault(node, 0L)).isLessThanOrEqualTo(maxGapMillis);
        lastMillis.put(node, millis);
      }
    }
    assertThat(lastMillis.keySet()).isEqualTo(nodes);
  }
}

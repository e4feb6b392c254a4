package io.tidemark.coordinator.diagnosis;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.AgentStatusMessage;
import io.tidemark.api.proto.StreamStatusMessage;
import io.tidemark.api.proto.TaskProgress;
import io.tidemark.coordinator.subscription.NodeCondition;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BacklogEstimatorTest {
  private final BacklogEstimator estimator = new BacklogEstimator(1000);

  @Test
  void extrapolatesGrowthToTheLimit() {
    assertThat(estimateBacklog(0, 100).hasSecondsUntilLimit()).isFalse();
    assertThat(estimateBacklog(10, 200).getSecondsUntilLimit()).isEqualTo(80);
  }

  @Test
  void startsOverWhenTheBacklogShrinks() {
    assertThat(estimateBacklog(0, 500).getBytes()).isEqualTo(500);
    assertThat(estimateBacklog(10, 100).hasSecondsUntilLimit()).isFalse();
    assertThat(estimateBacklog(20, 400).getSecondsUntilLimit()).isEqualTo(20);
  }

  private TaskProgress.Backlog estimateBacklog(long epochSecond, long bytes) {
    var status =
        AgentStatusMessage.newBuilder()
            .addStreams(StreamStatusMessage.newBuilder().setBacklogBytes(bytes))
            .build();
    return estimator
        .estimateBacklog(
            Map.of("node-1", NodeCondition.ofStatus(status)),
            /* stalled= */ true,
            Instant.ofEpochSecond(epochSecond))
        .orElseThrow();
  }
}

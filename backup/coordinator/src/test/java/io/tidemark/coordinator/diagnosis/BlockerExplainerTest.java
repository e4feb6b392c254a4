package io.tidemark.coordinator.diagnosis;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.KeyRange;
import io.tidemark.api.proto.AgentStatusMessage;
import io.tidemark.coordinator.subscription.NodeCondition;
import io.tidemark.coverage.Blocker;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class BlockerExplainerTest {
  @Test
  void namesTheFeedErrorForARangeThatNoNodeHasReported() {
    var status = AgentStatusMessage.newBuilder();
    status.addStreamsBuilder().setGroup(2).setFeedError("no placement server answers");
    var explainer = new BlockerExplainer(Map.of("node-1", new NodeCondition(status.build(), null)));

    var blocker =
        new Blocker(KeyRange.ALL, OptionalLong.empty(), Blocker.Reason.NO_REPORT, null, null);

    assertThat(explainer.explainBlocker(blocker).getDetail())
        .isEqualTo(
            "no node reports this range; group 2 is unavailable: no placement server answers");
  }

  @Test
  void namesAStandbyThatTheOwnerCannotReach() {
    var explainer =
        new BlockerExplainer(
            Map.of(
                "agent-1", NodeCondition.ofStatus(AgentStatusMessage.getDefaultInstance()),
                "agent-2", NodeCondition.ofError("another process has its address")));

    assertThat(explainer.describeUnreachableAgents(8))
        .containsExactly("the owner cannot reach agent-2: another process has its address");
  }
}

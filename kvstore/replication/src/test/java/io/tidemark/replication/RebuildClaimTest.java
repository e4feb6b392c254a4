package io.tidemark.replication;

import static io.tidemark.replication.TestRaftGroup.GROUP;
import static io.tidemark.replication.TestRaftGroup.MEMBERS;
import static io.tidemark.replication.TestRaftGroup.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RebuildClaimTest extends RaftGroupTestBase {
  @ParameterizedTest
  @CsvSource({"a, b", "b, a"})
  void claimExcludesOtherReplicasUntilItsRebuildEnds(String firstNode, String secondNode)
      throws IOException {
    awaitCondition().until(() -> tryClaimRebuild(firstNode));

    assertThat(tryClaimRebuild(secondNode)).isFalse();
    group.commitValue("committed during the claim");

    group.stopNodes(firstNode);
    assertThat(tryClaimRebuild(secondNode)).isFalse();
    group.eraseDisk(firstNode);
    group.startNodes(firstNode);
    assertThat(group.awaitConvergence()).contains("committed during the claim");
    awaitCondition().until(() -> tryClaimRebuild(secondNode));
  }

  @Test
  void withdrawsItsClaimWhileAVoterIsDown() {
    awaitCondition().until(() -> tryClaimRebuild("a"));
    group.stopNodes("c");

    assertThat(tryClaimRebuild("a")).isFalse();

    group.startNodes("c");
    awaitCondition().until(() -> tryClaimRebuild("b"));
  }

  private boolean tryClaimRebuild(String node) {
    return group
        .getHost(node)
        .tryClaimRebuild(GROUP, MEMBERS, /* recordedIndex= */ 0, /* minVoterCount= */ 2);
  }
}

package io.tidemark.replication;

import static io.tidemark.replication.TestRaftGroup.GROUP;
import static io.tidemark.replication.TestRaftGroup.MEMBERS;
import static io.tidemark.replication.TestRaftGroup.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RebuildReservationTest extends RaftGroupTestBase {
  @ParameterizedTest
  @CsvSource({"a, b", "b, a"})
  void reservationExcludesOtherReplicasUntilItsRebuildEnds(String firstNode, String secondNode)
      throws IOException {
    awaitCondition().until(() -> tryReserveRebuild(firstNode));

    assertThat(tryReserveRebuild(secondNode)).isFalse();
    group.commitValue("committed during the reservation");

    group.stopNodes(firstNode);
    assertThat(tryReserveRebuild(secondNode)).isFalse();
    group.eraseDisk(firstNode);
    group.startNodes(firstNode);
    assertThat(group.awaitConvergence()).contains("committed during the reservation");
    awaitCondition().until(() -> tryReserveRebuild(secondNode));
  }

  @Test
  void withdrawsItsReservationWhileAVoterIsDown() {
    awaitCondition().until(() -> tryReserveRebuild("a"));
    group.stopNodes("c");

    assertThat(tryReserveRebuild("a")).isFalse();

    group.startNodes("c");
    awaitCondition().until(() -> tryReserveRebuild("b"));
  }

  private boolean tryReserveRebuild(String node) {
    return group
        .getHost(node)
        .tryReserveRebuild(GROUP, MEMBERS, /* recordedIndex= */ 0, /* minVoterCount= */ 2);
  }
}

package io.tidemark.replication;

import static io.tidemark.replication.TestRaftGroup.awaitCondition;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReadBarrierTest extends RaftGroupTestBase {
  /** The nodes b and c are a quorum of the old voters, so they can elect a leader and commit. */
  @Test
  void failsWhileOnlyTheNewVotersConfirmTheLeader() {
    group.startNode("d", List.of("a", "b", "c", "d"));
    awaitCondition().until(() -> group.getReplica("a").probeMember("d").join());
    Replica<Integer> leader = group.getReplica("a");
    group.blockLinks(List.of("a", "d"), List.of("b", "c"));

    var _ = leader.changeMembers(List.of("a", "b", "d"));
    List<CompletableFuture<Void>> barriers = new ArrayList<>();
    awaitCondition()
        .until(
            () -> {
              barriers.add(leader.awaitReadBarrier());
              return !leader.isLeader();
            });

    for (CompletableFuture<Void> barrier : barriers) {
      assertThatThrownBy(barrier::join).hasCauseInstanceOf(NotLeaderException.class);
    }
  }

  @Test
  void succeedsThroughoutChangesThatCommit() {
    Replica<Integer> leader = group.getReplica("a");
    for (List<String> voters : List.of(List.of("a", "b"), List.of("a", "b", "c"))) {
      CompletableFuture<Void> change = leader.changeMembers(voters);
      while (!change.isDone()) {
        leader.awaitReadBarrier().join();
      }
      change.join();
    }
  }
}

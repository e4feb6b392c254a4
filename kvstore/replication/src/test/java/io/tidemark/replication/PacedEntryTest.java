package io.tidemark.replication;

import static io.tidemark.replication.TestRaftGroup.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Entries that one follower receives in batches, on real replicas. */
class PacedEntryTest extends RaftGroupTestBase {
  private final List<String> committedValues = new ArrayList<>();

  @Test
  void everyFollowerReceivesTheLastEntriesWithoutALaterProposal() {
    commitPacedValues(23);

    awaitCondition()
        .untilAsserted(
            () ->
                assertThat(TestRaftGroup.MEMBERS)
                    .allSatisfy(
                        name ->
                            assertThat(group.getState(name).getValues())
                                .containsSubsequence(committedValues)));
  }

  @Test
  void keepsEveryCommittedEntryWhicheverMemberIsCutOff() {
    for (String name : List.of("b", "c", "a")) {
      commitPacedValues(12);
      group.isolateNode(name);
      commitPacedValues(12);
      group.healNetwork();
      group.awaitConvergence();
    }

    assertThat(group.awaitConvergence()).containsSubsequence(committedValues);
  }

  @Test
  void sendsNewEntriesFromTheThreadThatAppendsThem() {
    awaitCondition()
        .until(
            () -> {
              commitPacedValues(1);
              return group.listSenderThreadNames().stream()
                  .anyMatch(name -> name.startsWith(GroupExecutor.PROPOSAL_THREAD_PREFIX));
            });
  }

  /** Commits each value at least once, through any leader change. */
  private void commitPacedValues(int count) {
    for (int index = 0; index < count; index++) {
      String value = "value-" + committedValues.size();
      awaitCondition()
          .pollDelay(Duration.ZERO)
          .ignoreExceptions()
          .until(
              () ->
                  group
                          .getReplica(group.findLeader().orElseThrow())
                          .proposePacedEntry(ByteString.copyFromUtf8(value))
                          .get()
                      > 0);
      committedValues.add(value);
    }
  }
}

package io.tidemark.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.replication.proto.MemberState;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RebuildSurveyTest {
  private static final long RECORDED_INDEX = 10;
  private static final MemberState INTACT =
      MemberState.newBuilder()
          .setTerm(2)
          .setLastLogTerm(2)
          .setLastLogIndex(RECORDED_INDEX)
          .addAllMembers(List.of("a", "b", "c"))
          .build();

  @Test
  void needsAnIntactLogOnEveryOtherVoter() {
    MemberState rebuilding = INTACT.toBuilder().setHasLostEntries(true).build();

    assertThat(canRebuild(Map.of("b", INTACT, "c", INTACT))).isTrue();
    assertThat(canRebuild(Map.of("b", INTACT))).isFalse();
    assertThat(canRebuild(Map.of("b", INTACT, "c", rebuilding))).isFalse();
    assertThat(canRebuild(Map.of("b", INTACT, "c", MemberState.getDefaultInstance()))).isFalse();
  }

  @Test
  void doesNotWaitForAMemberThatIsNoLongerAVoter() {
    MemberState state = INTACT.toBuilder().clearMembers().addMembers("a").addMembers("b").build();

    assertThat(canRebuild(Map.of("b", state))).isTrue();
    assertThat(new RebuildSurvey("a", Map.of("b", state)).canRebuild(RECORDED_INDEX, 2)).isFalse();
  }

  @Test
  void keepsTheLastCopyOfAnEntry() {
    MemberState older = INTACT.toBuilder().setLastLogIndex(RECORDED_INDEX - 1).build();

    assertThat(canRebuild(Map.of())).isFalse();
    assertThat(canRebuild(Map.of("b", INTACT.toBuilder().clearMembers().addMembers("a").build())))
        .isFalse();
    assertThat(canRebuild(Map.of("b", older, "c", older))).isFalse();
  }

  private static boolean canRebuild(Map<String, MemberState> answers) {
    return new RebuildSurvey("a", answers).canRebuild(RECORDED_INDEX, 1);
  }
}

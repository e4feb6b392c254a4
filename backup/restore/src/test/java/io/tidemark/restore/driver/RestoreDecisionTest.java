package io.tidemark.restore.driver;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.tidemark.api.GroupId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.restore.RestoreTarget;
import io.tidemark.api.restore.RestoreTarget.StoredRestores;
import io.tidemark.restore.driver.RestoreDecision.Outcome;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

class RestoreDecisionTest {
  private static final String ID = "restore";
  private static final List<GroupId> GROUPS =
      List.of(new GroupId(1), new GroupId(2), new GroupId(3));

  /** True for a commit. As in the store, a group keeps the first outcome that reaches it. */
  private final Map<GroupId, Boolean> outcomesByGroup = new ConcurrentHashMap<>();

  /** The groups that have ended the restore, and evicted its ID. */
  private final Set<GroupId> groupsWithoutRecord = new HashSet<>();

  private final RestoreDecision decision =
      new RestoreDecision(createTarget(), GROUPS, ID, /* canListRestores= */ true);

  @Test
  void commitCompletesAnAbortThatReachedTheLowestGroup() {
    outcomesByGroup.put(GROUPS.getFirst(), false);

    assertThat(decision.proposeCommit(() -> true)).isEqualTo(Outcome.ABORTED);
    assertThat(outcomesByGroup.values()).containsExactly(false, false, false);
  }

  @Test
  void abortCompletesACommitThatBeganAfterItReadTheGroups() {
    assertThat(decision.proposeAbort(() -> outcomesByGroup.put(GROUPS.getFirst(), true)))
        .isEqualTo(Outcome.COMMITTED);
    assertThat(outcomesByGroup.values()).containsExactly(true, true, true);
  }

  @Test
  void commitReportsAGroupThatAnEarlierReleaseHasErased() {
    outcomesByGroup.put(GROUPS.getLast(), false);

    assertThat(decision.proposeCommit(() -> true)).isEqualTo(Outcome.PARTIAL);
  }

  @Test
  void recordedCommitErasesNothingAfterTheLowestGroupHasForgottenIt() {
    groupsWithoutRecord.add(GROUPS.getFirst());

    assertThat(decision.proposeCommit(() -> true)).isEqualTo(Outcome.COMMITTED);
    assertThat(outcomesByGroup.values()).containsExactly(true, true, true);
  }

  @Test
  void unrecordedCommitChangesNothingAfterTheGroupsHaveForgottenTheRestore() {
    groupsWithoutRecord.addAll(GROUPS);

    assertThat(decision.proposeCommit(() -> false)).isEqualTo(Outcome.UNKNOWN);
    assertThat(outcomesByGroup).isEmpty();
  }

  private RestoreTarget createTarget() {
    return Reflection.newProxy(
        RestoreTarget.class,
        (_, method, arguments) ->
            switch (method.getName()) {
              case "fetchTimestamp" -> 1L;
              case "commitRestore" -> outcomesByGroup.putIfAbsent((GroupId) arguments[1], true);
              case "abortRestore" -> outcomesByGroup.putIfAbsent((GroupId) arguments[1], false);
              case "listRestores" -> listRestores((GroupId) arguments[0]);
              default -> throw new UnsupportedOperationException(method.getName());
            });
  }

  private StoredRestores listRestores(GroupId group) {
    return new StoredRestores(
        (outcomesByGroup.containsKey(group) || groupsWithoutRecord.contains(group))
            ? Map.of()
            : Map.of(ID, KeyRanges.ALL),
        outcomesByGroup.getOrDefault(group, false) ? List.of(ID) : List.of());
  }
}

package io.tidemark.restore.driver;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.catalog.BackupLocation;
import io.tidemark.registry.task.RestoreReservation;
import io.tidemark.restore.TestBackup;
import io.tidemark.restore.read.RecoveryTarget;
import io.tidemark.runtime.text.Json;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class UnfinishedRestoreTest {
  private static final String URL = "file:///backup";
  private static final TaskName TASK = TestBackup.LAYOUT.task();
  private static final IncarnationId SOURCE = TestBackup.LAYOUT.incarnation();
  private static final RestoreReservation RESERVATION =
      new RestoreReservation("id", KeyRanges.ALL, SOURCE, 100);
  private static final RecoveryTarget RESTORED_TIME = new RecoveryTarget.At(100);
  private static final List<RecoveryTarget> TARGETS =
      List.of(
          RESTORED_TIME,
          new RecoveryTarget.At(101),
          new RecoveryTarget.Latest(),
          new RecoveryTarget.LatestProvable());

  @Test
  void resumesOnlyWithItsTimeOrTheKeywordThatChoseIt() {
    assertThat(TARGETS)
        .filteredOn(target -> beginRestore(RESTORED_TIME).hasTarget(target, URL))
        .containsOnly(RESTORED_TIME);
    for (RecoveryTarget keyword : TARGETS.subList(2, 4)) {
      assertThat(TARGETS)
          .filteredOn(target -> beginRestore(keyword).hasTarget(target, URL))
          .containsOnly(RESTORED_TIME, keyword);
    }
  }

  @Test
  void keywordMeansAnotherTimeInAnotherStorage() {
    assertThat(TARGETS)
        .filteredOn(
            target -> beginRestore(new RecoveryTarget.Latest()).hasTarget(target, "file:///copy"))
        .containsOnly(RESTORED_TIME);
  }

  @Test
  void backupWithTheSameTaskNameIsAnotherSource() {
    UnfinishedRestore restore = beginRestore(RESTORED_TIME);
    assertThat(restore.hasSource(URL, TASK, Optional.empty())).isTrue();
    assertThat(restore.hasSource("file:///copy", TASK, Optional.of(SOURCE))).isTrue();
    assertThat(restore.hasSource("file:///other", TASK, Optional.empty())).isFalse();
    assertThat(restore.hasSource(URL, TASK, Optional.of(IncarnationId.generate()))).isFalse();
  }

  @Test
  void restoreOfAnEarlierReleaseNeedsItsTimeAndKeepsItsFormat() {
    var scope = new RestoreState.Scope(TASK, true, null, null, null);
    RestoreState state = beginRestore(RESTORED_TIME).state();
    var restore =
        new UnfinishedRestore(
            RESERVATION,
            new RestoreState(
                scope,
                state.phase(),
                state.loadedRanges(),
                state.loadedChecksum(),
                state.totals()));

    assertThat(TARGETS)
        .filteredOn(target -> restore.hasTarget(target, URL))
        .containsOnly(RESTORED_TIME);
    assertThat(restore.hasSource(URL, TASK, Optional.empty())).isFalse();
    assertThat(Json.MAPPER.valueToTree(scope).propertyNames())
        .containsExactly("task", "is_whole_task");
  }

  private static UnfinishedRestore beginRestore(RecoveryTarget target) {
    var location = new BackupLocation(URL, TestBackup.LAYOUT, null);
    return new UnfinishedRestore(
        RESERVATION,
        RestoreState.createInitial(new RestoreRequest(location, target, KeyRanges.ALL), null));
  }
}

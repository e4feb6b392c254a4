package io.tidemark.restore.driver;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.catalog.BackupLocation;
import io.tidemark.registry.task.RestoreReservation;
import io.tidemark.restore.TestBackup;
import io.tidemark.restore.operation.OperationRequest;
import io.tidemark.restore.read.RecoveryTarget;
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
        .filteredOn(target -> isResumedBy(beginRestore(RESTORED_TIME), target, URL))
        .containsOnly(RESTORED_TIME);
    for (RecoveryTarget keyword : TARGETS.subList(2, 4)) {
      assertThat(TARGETS)
          .filteredOn(target -> isResumedBy(beginRestore(keyword), target, URL))
          .containsOnly(RESTORED_TIME, keyword);
    }
  }

  @Test
  void keywordMeansAnotherTimeInAnotherStorage() {
    assertThat(TARGETS)
        .filteredOn(
            target ->
                isResumedBy(beginRestore(new RecoveryTarget.Latest()), target, "file:///copy"))
        .containsOnly(RESTORED_TIME);
  }

  @Test
  void backupWithTheSameTaskNameIsAnotherSource() {
    UnfinishedRestore restore = beginRestore(RESTORED_TIME);
    assertThat(createRequest(RESTORED_TIME, URL, Optional.empty()).resumes(restore.toRequest()))
        .isTrue();
    assertThat(
            createRequest(RESTORED_TIME, "file:///copy", Optional.of(SOURCE))
                .resumes(restore.toRequest()))
        .isTrue();
    assertThat(
            createRequest(RESTORED_TIME, "file:///other", Optional.empty())
                .resumes(restore.toRequest()))
        .isFalse();
    assertThat(
            createRequest(RESTORED_TIME, URL, Optional.of(IncarnationId.generate()))
                .resumes(restore.toRequest()))
        .isFalse();
  }

  @Test
  void restoreOfAnEarlierReleaseNeedsItsTimeAndIncarnation() {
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
        .filteredOn(target -> isResumedBy(restore, target, URL))
        .containsOnly(RESTORED_TIME);
    assertThat(createRequest(RESTORED_TIME, URL, Optional.empty()).resumes(restore.toRequest()))
        .isFalse();
  }

  @Test
  void requestWithAnyOtherComponentDoesNotResume() {
    OperationRequest stored = beginRestore(RESTORED_TIME).toRequest();
    OperationRequest request = createRequest(RESTORED_TIME, URL, Optional.empty());

    assertThat(
            List.of(
                request.withAddedPrefix("61"),
                request.withContinuesBackup(true),
                OperationRequest.of(
                    new TaskName("other"), KeyRanges.ALL, Optional.empty(), RESTORED_TIME, URL),
                OperationRequest.of(
                    TASK,
                    KeyRanges.of(KeyRange.ofUtf8("a", "b")),
                    Optional.empty(),
                    RESTORED_TIME,
                    URL)))
        .noneMatch(other -> other.resumes(stored));
    assertThat(request.resumes(stored.withContinuesBackup(true))).isTrue();
  }

  @Test
  void backupResolvesOnlyWhatTheOperatorLeftOpen() {
    OperationRequest stored = beginRestore(RESTORED_TIME).toRequest();
    OperationRequest latest = createRequest(new RecoveryTarget.Latest(), URL, Optional.empty());

    assertThat(latest.resolve(SOURCE, 100).resumes(stored)).isTrue();
    assertThat(latest.resolve(SOURCE, 101).resumes(stored)).isFalse();
    assertThat(latest.resolve(IncarnationId.generate(), 100).resumes(stored)).isFalse();
  }

  private static boolean isResumedBy(
      UnfinishedRestore restore, RecoveryTarget target, String storageUrl) {
    return createRequest(target, storageUrl, Optional.of(SOURCE)).resumes(restore.toRequest());
  }

  private static OperationRequest createRequest(
      RecoveryTarget target, String storageUrl, Optional<IncarnationId> incarnation) {
    return OperationRequest.of(TASK, KeyRanges.ALL, incarnation, target, storageUrl);
  }

  private static UnfinishedRestore beginRestore(RecoveryTarget target) {
    var location = new BackupLocation(URL, TestBackup.LAYOUT, null);
    return new UnfinishedRestore(
        RESERVATION,
        RestoreState.createInitial(new RestoreRequest(location, target, KeyRanges.ALL), null));
  }
}

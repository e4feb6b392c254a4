package io.tidemark.restore.rollback;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.TaskName;
import io.tidemark.api.feed.Dependency;
import io.tidemark.api.restore.RollbackTarget.CommitPlan;
import io.tidemark.metadata.zookeeper.DocumentCodec;
import io.tidemark.restore.operation.OperationRequest;
import io.tidemark.restore.read.RecoveryTarget;
import io.tidemark.restore.rollback.PendingRollback.Phase;
import io.tidemark.restore.rollback.RollbackRegistry.Rollbacks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class PendingRollbackTest {
  /** Written by release 0.5.0. Never regenerate it. */
  private static final Path FIXTURE = Path.of("src/test/resources/metadata/v2-rollbacks.json");

  private static final PendingRollback.Staged STAGED =
      new PendingRollback.Staged(
          new RollbackSummary(2, 1, 11, new StateChecksum(2, 7)),
          /* undoTs= */ 50,
          new CommitPlan(List.of(new GroupId(1), new GroupId(3)), Duration.ofMillis(1500)));

  @Test
  void slowerCommandChangesNeitherAnAbortNorAnAppliedCommit() {
    PendingRollback aborting = createRollback("first", "").beginAbort();
    PendingRollback finishing = createRollback("first", "").beginCommit(STAGED).beginFinish(100);

    assertThat(aborting.beginCommit(STAGED).beginFinish(100)).isEqualTo(aborting);
    assertThat(finishing.beginCommit(STAGED).beginFinish(200).beginAbort()).isEqualTo(finishing);
  }

  @Test
  void overlappingRollbackIsRefusedWithTheOptionsThatResumeTheFirst() {
    Rollbacks rollbacks = new Rollbacks(List.of(createRollback("first", "")));

    assertThatThrownBy(() -> rollbacks.withRollback(createRollback("second", "")))
        .hasMessageContaining("--to 10 --yes");
  }

  @Test
  void storedDocumentOpens() throws IOException {
    var expected =
        new Rollbacks(
            List.of(
                createRollback("first", "").beginCommit(STAGED).beginFinish(100),
                createRollback("second", "old/")));

    assertThat(
            DocumentCodec.decodeDocument("rollbacks", Files.readAllBytes(FIXTURE), Rollbacks.class))
        .isEqualTo(expected);
  }

  @Test
  void planStoresItsDependencies() {
    var dependency = new Dependency(new Dependency.GroupEpoch(new GroupId(3), -7), 15, 100, 0);
    var plan = new CommitPlan(List.of(new GroupId(3)), Duration.ofSeconds(1), List.of(dependency));

    assertThat(
            DocumentCodec.decodeDocument(
                "plan", DocumentCodec.encodeDocument("plan", plan), CommitPlan.class))
        .isEqualTo(plan);
  }

  @Test
  void rollbackWithoutAnOriginNeedsItsTimeAndIncarnation() {
    PendingRollback rollback = createRollback("first", "");
    Function<RecoveryTarget, OperationRequest> createRequest =
        target ->
            OperationRequest.of(
                rollback.scope().task(),
                rollback.scope().ranges(),
                Optional.of(rollback.source()),
                target,
                "file:///any");

    assertThat(createRequest.apply(new RecoveryTarget.Latest()).resumes(rollback.toRequest()))
        .isFalse();
    assertThat(createRequest.apply(new RecoveryTarget.At(10)).resumes(rollback.toRequest()))
        .isTrue();
  }

  private static PendingRollback createRollback(String id, String addedPrefix) {
    KeyRanges ranges = KeyRanges.of(KeyRange.ofUtf8("b", "m"));
    var scope = RollbackScope.of(new TaskName("payments"), ranges, Key.ofUtf8(addedPrefix));
    return new PendingRollback(
        id,
        scope,
        new IncarnationId("0ada4b30-f932-45f6-b0cf-d9c307387b19"),
        /* restoredTs= */ 10,
        scope.mapRanges(ranges),
        Phase.STAGING,
        /* staged= */ null,
        /* commitTs= */ 0,
        /* origin= */ null);
  }
}

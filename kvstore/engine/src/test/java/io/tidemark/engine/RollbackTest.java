package io.tidemark.engine;

import static io.tidemark.engine.TestCommands.createBeginMove;
import static io.tidemark.engine.TestCommands.createClose;
import static io.tidemark.engine.TestCommands.createCommit;
import static io.tidemark.engine.TestCommands.createPrewrite;
import static io.tidemark.engine.TestCommands.createRange;
import static io.tidemark.engine.TestCommands.createRetention;
import static io.tidemark.engine.TestCommands.createSplit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import io.tidemark.api.proto.KvError;
import io.tidemark.api.proto.RollbackFence;
import io.tidemark.api.proto.RollbackPlan;
import io.tidemark.api.proto.RollbackProgress;
import io.tidemark.api.proto.RollbackStep;
import io.tidemark.api.proto.RollbackWrites;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.CommandBatch;
import io.tidemark.engine.proto.Rejection;
import io.tidemark.engine.storage.Table;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A rollback of [b, m), which holds b=bad and c=bad, to b=good and d=good. */
class RollbackTest extends GroupTestBase {
  /** Written by release 0.5.0. Never regenerate it. */
  private static final Path FIXTURE = Path.of("src/test/resources/fixtures/v2-rollback");

  private static final long CLOSED_TS = 30;
  private static final long COMMIT_TS = 100;
  private static final long END_TS = 110;

  private static final Command FENCE =
      createStep(
          RollbackStep.newBuilder()
              .setFence(RollbackFence.newBuilder().addRanges(createRange("b", "m").toMessage())));
  private static final Command PREPARE =
      createStep(RollbackStep.newBuilder().setPrepare(RollbackPlan.newBuilder().addGroups(1)));
  private static final Command COMMIT = createStep(RollbackStep.newBuilder().setCommit(COMMIT_TS));
  private static final Command FINISH = createStep(RollbackStep.newBuilder().setFinish(END_TS));
  private static final Command ABORT = createStep(RollbackStep.newBuilder().setAbort(true));

  private TestGroup group;

  @BeforeEach
  void writeBadValues() throws IOException {
    group = openGroup(1, createRange("a", "z"));
    group.commitWrite("b=bad", 10);
    group.commitWrite("c=bad", 20);
    group.applyCommands(createClose(CLOSED_TS));
  }

  @Test
  void noReadOrWatermarkPassesAPartlyAppliedRollback() {
    stageWrites();
    assertThat(group.readValue("b", 200)).isEqualTo("bad");

    group.applyCommands(PREPARE, createClose(200));
    assertThat(group.readValue("b", CLOSED_TS + 1)).isEqualTo("LOCKED");
    assertThat(group.machine().readWatermark().closedTs()).isEqualTo(CLOSED_TS);

    group.applyCommands(COMMIT, createApply(0));
    assertThat(group.readValue("b", COMMIT_TS - 1)).isEqualTo("bad");
    assertThat(group.readValue("b", COMMIT_TS)).isEqualTo("LOCKED");
    assertThat(group.readValue("n", COMMIT_TS)).isNull();
    assertThat(group.machine().readWatermark().closedTs()).isEqualTo(COMMIT_TS - 1);
    group.assertRejection(FINISH, Rejection.Reason.INVALID_ARGUMENT);

    group.applyCommands(createApply(1));
    assertThat(group.machine().readWatermark().closedTs()).isEqualTo(200);
    assertRolledBack(group);
  }

  @Test
  void repeatedStepsChangeNothing() {
    stageWrites();
    RollbackProgress progress =
        group.applyCommands(FENCE, createStage("b=good", "c", "d=good")).getRollback();
    assertThat(progress.getStagedWriteCount()).isEqualTo(3);
    assertThat(progress.getPendingChunkCount()).isEqualTo(2);

    group.applyCommands(PREPARE, COMMIT, createClose(200), PREPARE);
    Command laterCommit = createStep(RollbackStep.newBuilder().setCommit(300));
    assertThat(group.applyCommands(laterCommit).getRollback().getCommitTs()).isEqualTo(COMMIT_TS);
    group.applyCommands(
        createApply(1), createApply(0), createApply(0), createApply(1), FINISH, FINISH);

    assertRolledBack(group);
    group.assertRejection(FENCE, Rejection.Reason.INVALID_ARGUMENT);
  }

  /** The way out after two disks have reverted: the group ends the rollback alone. */
  @Test
  void groupThatLostItsPrepareCommitsOnlyAtALaterTimestamp() throws IOException {
    stageWrites();
    TestGroup oldCopy = copyReplica(group);
    group.applyCommands(PREPARE, COMMIT);
    oldCopy.applyCommands(createClose(COMMIT_TS + 1), PREPARE);
    oldCopy.assertRejection(COMMIT, Rejection.Reason.INVALID_ARGUMENT);
    oldCopy.assertRejection(ABORT, Rejection.Reason.INVALID_ARGUMENT);

    oldCopy.applyCommands(
        createStep(RollbackStep.newBuilder().setCommit(COMMIT_TS + 2)),
        createApply(0),
        createApply(1),
        FINISH);

    assertThat(oldCopy.readValue("b", COMMIT_TS + 1)).isEqualTo("bad");
    assertThat(oldCopy.readValue("b", COMMIT_TS + 2)).isEqualTo("good");
    oldCopy.commitWrite("b=new", END_TS + 10);
  }

  @Test
  void stagingWaitsForEarlierLocksAndNoNewOneIsTaken() {
    group.applyCommands(createPrewrite(40, "e", "e=late"));

    assertThat(group.applyCommands(FENCE).getRollback().getLocksList()).hasSize(1);
    group.assertRejection(createStage("b=good"), Rejection.Reason.INVALID_ARGUMENT);
    group.assertError(createPrewrite(41, "f", "f=1"), KvError.Code.RESTORING);
    group.commitWrite("m=outside", 45);

    group.applyCommands(createCommit(40, "e", 50), createStage("b=good"));
    group.assertRejection(createStage("m=1"), Rejection.Reason.INVALID_ARGUMENT);
  }

  @Test
  void abortDropsTheWritesUnlessTheyArePrepared() throws IOException {
    int rowCount = countRows(group, Table.CHANGELOG);
    stageWrites();
    assertThat(group.machine().getStagedBytes()).isPositive();
    TestGroup prepared = copyReplica(group);
    prepared.applyCommands(PREPARE);
    prepared.assertRejection(ABORT, Rejection.Reason.INVALID_ARGUMENT);

    group.applyCommands(ABORT);

    assertThat(countRows(group, Table.CHANGELOG)).isEqualTo(rowCount);
    assertThat(group.machine().getStagedBytes()).isZero();
    assertThat(group.readValue("b", 200)).isEqualTo("bad");
    group.assertRejection(FENCE, Rejection.Reason.INVALID_ARGUMENT);
    group.commitWrite("b=new", 50);
  }

  @Test
  void abortReturnsTheDiskSpace() throws IOException {
    group.applyCommands(FENCE, createStage("b=" + "x".repeat(1 << 20)));
    group.machine().flushMemtables();
    long stagedDirectoryBytes = sumFileSizes();

    group.applyCommands(ABORT);
    group.machine().collectGarbage();

    await().until(() -> sumFileSizes() < stagedDirectoryBytes - (1 << 19));
  }

  @Test
  void stagedWritesSurviveTruncationSplitsAndRaftSnapshots() throws IOException {
    stageWrites();
    group.applyCommands(createRetention(CLOSED_TS, 1), createSplit("c"));
    group.machine().compactGarbage();
    group.applyCommands(PREPARE, COMMIT, createApply(0));

    TestGroup copy = copyReplica(group);

    assertThat(copy.readValue("b", COMMIT_TS)).isEqualTo("LOCKED");
    copy.applyCommands(createApply(1), FINISH);
    assertRolledBack(copy);
  }

  @Test
  void earlierTransactionCannotWriteTheRangeEvenAfterAMove() throws IOException {
    stageWrites();
    group.assertRejection(createBeginMove("x", 2), Rejection.Reason.CONFLICT);
    group.applyCommands(PREPARE, COMMIT, createApply(0), createApply(1), FINISH);
    TestGroup target = openGroup(2);

    var _ = group.moveRegion("b", target, END_TS + 1);

    target.assertError(createPrewrite(END_TS - 1, "e", "e=1"), KvError.Code.WRITE_CONFLICT);
    assertThat(target.readValue("b", COMMIT_TS - 1)).isEqualTo("bad");
    target.commitWrite("e=1", END_TS + 10);
  }

  @Test
  void storedSnapshotAndEntriesCompleteTheirRollback() throws IOException {
    TestGroup replica = openGroup(1);
    replica.machine().loadSnapshot(FIXTURE.resolve("snapshot"));
    assertThat(replica.readValue("b", 200)).isEqualTo("bad");

    try (InputStream entries = Files.newInputStream(FIXTURE.resolve("entries"))) {
      while (entries.available() > 0) {
        replica.applyCommands(
            CommandBatch.parseDelimitedFrom(entries).getCommandsList().toArray(Command[]::new));
      }
    }

    assertRolledBack(replica);
    assertThat(replica.machine().listRollbacks()).isEmpty();
    replica.assertError(createPrewrite(END_TS - 1, "e", "e=1"), KvError.Code.WRITE_CONFLICT);
  }

  /** {@link Files#walk} would fail on a file that RocksDB deletes in the background. */
  private long sumFileSizes() {
    return Streams.stream(MoreFiles.fileTraverser().breadthFirst(directory))
        .mapToLong(path -> path.toFile().length())
        .sum();
  }

  private void stageWrites() {
    group.applyCommands(FENCE, createStage("b=good", "c"), createStage("d=good"));
  }

  private static void assertRolledBack(TestGroup replica) {
    assertThat(replica.readValue("c", COMMIT_TS - 1)).isEqualTo("bad");
    assertThat(replica.readValue("b", COMMIT_TS)).isEqualTo("good");
    assertThat(replica.readValue("c", COMMIT_TS)).isNull();
    assertThat(replica.readValue("d", COMMIT_TS)).isEqualTo("good");
    assertThat(replica.readChangelog())
        .filteredOn(change -> change.endsWith("@" + COMMIT_TS))
        .containsExactly("b=good@100", "c@100", "d=good@100");
    assertThat(replica.machine().getStagedBytes()).isZero();
  }

  /** The writes are in the notation of {@link TestCommands#createPrewrite}. */
  private static Command createStage(String... writes) {
    var mutations = createPrewrite(1, "b", writes).getKv().getPrewrite().getMutationsList();
    return createStep(
        RollbackStep.newBuilder().setStage(RollbackWrites.newBuilder().addAllMutations(mutations)));
  }

  private static Command createApply(long chunkIndex) {
    return createStep(RollbackStep.newBuilder().setApply(chunkIndex));
  }

  private static Command createStep(RollbackStep.Builder step) {
    return Command.newBuilder().setRollbackStep(step.setRollbackId("first")).build();
  }
}

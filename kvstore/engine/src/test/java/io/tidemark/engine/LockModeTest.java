package io.tidemark.engine;

import static io.tidemark.engine.TestCommands.createCheck;
import static io.tidemark.engine.TestCommands.createClose;
import static io.tidemark.engine.TestCommands.createCommit;
import static io.tidemark.engine.TestCommands.createLaterCommitPrewrite;
import static io.tidemark.engine.TestCommands.createResolve;
import static io.tidemark.engine.TestCommands.createRollback;
import static io.tidemark.engine.TestCommands.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Limits;
import io.tidemark.api.ProtocolVersion;
import io.tidemark.api.proto.KvError;
import io.tidemark.api.proto.TransactionStatus;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.CommandBatch;
import io.tidemark.engine.watermark.Floors;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Shared locks of blind transactions, and locks without a write. */
class LockModeTest extends GroupTestBase {
  /** Written by release 0.7.0. Never regenerate it. */
  private static final Path FIXTURE = Path.of("src/test/resources/fixtures/v4-lock-modes");

  private TestGroup group;

  @BeforeEach
  void openFirstGroup() throws IOException {
    group = openGroup(1, KeyRange.ALL);
  }

  @Test
  void sharedLocksCommitAtIncreasingTimestampsAndKeepEveryVersion() {
    group.commitWrite("a=0", 5);
    group.applyCommands(
        createBlindPrewrite(10, "a", "a=1"),
        createBlindPrewrite(11, "a", "a"),
        createBlindPrewrite(12, "a", "a=3"),
        createClose(50));

    group.applyCommands(
        createCommit(12, "a", 20), createCommit(11, "a", 22), createCommit(10, "a", 21));

    assertThat(group.readChangelog()).containsExactly("a=0@5", "a=3@51", "a@52", "a=1@53");
    assertThat(LongStream.rangeClosed(50, 53).mapToObj(ts -> group.readValue("a", ts)))
        .containsExactly("0", "3", null, "1");
    assertThat(group.applyForStatus(createCommit(11, "a", 22)).getCommitTs()).isEqualTo(52);
  }

  @Test
  void delayedCommitDoesNotOverwriteATransactionThatStartedAfterItWasSent() {
    group.applyCommands(
        createBlindPrewrite(10, "a", "a=delayed"),
        createBlindPrewrite(11, "a", "a=concurrent"),
        createBlindPrewrite(30, "a", "a=later"),
        createCommit(30, "a", 40),
        createCommit(11, "a", 35));

    assertThat(group.applyForStatus(createCommit(10, "a", 20)).getState())
        .isEqualTo(TransactionStatus.State.ROLLED_BACK);
    assertThat(group.readChangelog()).containsExactly("a=later@40", "a=concurrent@41");
  }

  @Test
  void readWaitsForEverySharedLock() {
    group.applyCommands(createBlindPrewrite(10, "a", "a=1"), createBlindPrewrite(11, "a", "a=2"));

    group.applyCommands(createCheck(10, "a", 30));
    assertThat(group.readValue("a", 30)).isEqualTo("LOCKED");

    group.applyCommands(createRollback(11, "a"));
    assertThat(group.readValue("a", 30)).isNull();
    assertThat(group.applyForStatus(createCommit(10, "a", 20)).getCommitTs()).isEqualTo(31);
  }

  @Test
  void onlyThePrimaryLocksOfBlindTransactionsAreShared() {
    group.applyCommands(createBlindPrewrite(10, "a", "a=1", "b=1"));

    group.assertError(createLaterCommitPrewrite(11, "a", "a=2"), KvError.Code.LOCKED);
    group.assertError(createBlindPrewrite(12, "c", "a=2"), KvError.Code.LOCKED);
    group.assertError(createBlindPrewrite(13, "b", "b=2"), KvError.Code.LOCKED);
  }

  @Test
  void exclusiveWriterDoesNotWaitForYoungerSharedLocks() {
    group.applyCommands(createBlindPrewrite(10, "a", "a=1"));

    group.assertError(createLaterCommitPrewrite(5, "a", "a=2"), KvError.Code.WRITE_CONFLICT);
    group.assertError(createBlindPrewrite(6, "c", "a=2"), KvError.Code.WRITE_CONFLICT);
  }

  @Test
  void blindTransactionOverwritesAConcurrentCommitButNotItsOwn() {
    group.commitWrite("b=0", 30);
    TransactionStatus status = group.applyForStatus(createBlindPrewrite(10, "a", "a=1", "b=1"));
    assertThat(status.getMinCommitTs()).isEqualTo(31);
    group.applyCommands(createResolve(10, group.applyForStatus(createCommit(10, "a", 40)), "b"));
    group.commitWrite("a=2", 50);

    group.assertError(createBlindPrewrite(10, "a", "a=1"), KvError.Code.WRITE_CONFLICT);
    group.assertError(createBlindPrewrite(10, "a", "b=1"), KvError.Code.WRITE_CONFLICT);
  }

  @Test
  void limitsTheCountAndTheSizeOfSharedLocks() {
    for (int startTs = 1; startTs <= Limits.MAX_SHARED_LOCKS; startTs++) {
      group.applyCommands(createBlindPrewrite(startTs, "a", "a=1"));
    }
    group.applyCommands(createBlindPrewrite(500, "b", "b=" + "v".repeat(1 << 20)));

    group.assertError(createBlindPrewrite(501, "a", "a=1"), KvError.Code.LOCKED);
    group.assertError(createBlindPrewrite(502, "b", "b=1"), KvError.Code.LOCKED);
  }

  @Test
  void moveAndSnapshotKeepEveryLockAndItsMode() throws IOException {
    TestGroup target = openGroup(2);
    group.applyCommands(
        createBlindPrewrite(10, "a", "a=1"),
        createBlindPrewrite(11, "a", "a=2"),
        createLockOnlyPrewrite(11, "a", "b"));

    group.moveRegion("a", target, 50);
    TestGroup copy = copyReplica(target);

    copy.applyCommands(createCommit(10, "a", 20));
    copy.applyCommands(createResolve(11, copy.applyForStatus(createCommit(11, "a", 21))));
    assertThat(copy.readChangelog()).containsExactly("a=1@51", "a=2@52");
    assertThat(copy.machine().getStatus().lockCount()).isZero();
  }

  /**
   * The snapshot has the transactions 10 and 11, and the entry has 12. The last two lock b and c.
   */
  @Test
  void readsTheLockModesOfAStoredSnapshotAndEntry() throws IOException {
    group.machine().loadSnapshot(FIXTURE.resolve("snapshot"));
    var entry = CommandBatch.parseFrom(Files.readAllBytes(FIXTURE.resolve("entry")));
    group.applyCommands(entry.getCommandsList().toArray(Command[]::new));
    group.assertError(createLaterCommitPrewrite(13, "b", "b=1"), KvError.Code.LOCKED);
    group.assertError(createLaterCommitPrewrite(13, "c", "c=1"), KvError.Code.LOCKED);

    for (long startTs = 10; startTs <= 12; startTs++) {
      TransactionStatus status = group.applyForStatus(createCommit(startTs, "a", 20));
      group.applyCommands(createResolve(startTs, status));
    }

    assertThat(group.readChangelog()).containsExactly("a=1@20", "a=2@21", "a=3@22");
    assertThat(group.machine().getStatus().lockCount()).isZero();
  }

  @Test
  void lockOnlyKeyConflictsLikeAWriteAndIsNeitherWrittenNorStored() {
    group.commitWrite("b=0", 5);
    group.assertError(createLockOnlyPrewrite(3, "a", "b"), KvError.Code.WRITE_CONFLICT);
    group.assertError(createLockOnlyPrewrite(10, "b", "b"), KvError.Code.INVALID_ARGUMENT);
    group.applyCommands(createLockOnlyPrewrite(10, "a", "b"), createClose(15));

    group.assertError(createBlindPrewrite(11, "b", "b=1"), KvError.Code.LOCKED);
    assertThat(group.readValue("b", 15)).isEqualTo("0");
    assertThat(
            group
                .machine()
                .readWatermarkPastLocks(Floors.NONE, KeyRanges.ALL, Duration.ZERO)
                .locks())
        .isEmpty();

    group.applyCommands(createLaterCommitPrewrite(10, "a", "a=1"));
    TransactionStatus status = group.applyForStatus(createCommit(10, "a", 20));
    group.applyCommands(createResolve(10, status, "b"), createClose(50));
    // A delayed prewrite takes the lock again, above the commit timestamp.
    group.applyCommands(createLockOnlyPrewrite(10, "a", "b"), createResolve(10, status));

    assertThat(group.readChangelog()).containsExactly("b=0@5", "a=1@20");
    assertThat(group.machine().isKeyLocked(Key.ofUtf8("b"))).isFalse();
  }

  @Test
  void entryOfVersion3IgnoresBothModes() {
    var results =
        group.applyEntry(
            /* epochId= */ 1,
            ProtocolVersion.V3.getNumber(),
            createBlindPrewrite(10, "a", "a=1"),
            createBlindPrewrite(11, "a", "a=2"),
            createLockOnlyPrewrite(10, "a", "b"));

    assertThat(results.get(1).getKv().getError().getCode()).isEqualTo(KvError.Code.LOCKED);
    assertThat(results.get(2).getKv().getStatus().getSupportsLockOnlyKeys()).isFalse();
    assertThat(group.machine().isKeyLocked(Key.ofUtf8("b"))).isFalse();
  }

  private static Command createBlindPrewrite(long startTs, String primaryKey, String... writes) {
    Command.Builder command = createLaterCommitPrewrite(startTs, primaryKey, writes).toBuilder();
    command.getKvBuilder().getPrewriteBuilder().setIsBlind(true);
    return command.build();
  }

  private static Command createLockOnlyPrewrite(long startTs, String primaryKey, String key) {
    Command.Builder command = createLaterCommitPrewrite(startTs, primaryKey).toBuilder();
    command.getKvBuilder().getPrewriteBuilder().addLockOnlyKeys(toBytes(key));
    return command.build();
  }
}

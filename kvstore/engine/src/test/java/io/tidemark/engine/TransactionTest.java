package io.tidemark.engine;

import static io.tidemark.api.proto.KvError.Code.LOCKED;
import static io.tidemark.api.proto.KvError.Code.OVERLOADED;
import static io.tidemark.api.proto.KvError.Code.WRITE_CONFLICT;
import static io.tidemark.api.proto.TransactionStatus.State.ABSENT;
import static io.tidemark.api.proto.TransactionStatus.State.PENDING;
import static io.tidemark.api.proto.TransactionStatus.State.ROLLED_BACK;
import static io.tidemark.engine.TestCommands.LOCK_TTL;
import static io.tidemark.engine.TestCommands.createCheck;
import static io.tidemark.engine.TestCommands.createClose;
import static io.tidemark.engine.TestCommands.createCommand;
import static io.tidemark.engine.TestCommands.createCommit;
import static io.tidemark.engine.TestCommands.createHeartbeat;
import static io.tidemark.engine.TestCommands.createPrewrite;
import static io.tidemark.engine.TestCommands.createRange;
import static io.tidemark.engine.TestCommands.createResolve;
import static io.tidemark.engine.TestCommands.createRollback;
import static io.tidemark.engine.TestCommands.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.Limits;
import io.tidemark.api.proto.KvError;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.PrewriteRequest;
import io.tidemark.api.proto.TransactionStatus;
import io.tidemark.engine.proto.Command;
import java.io.IOException;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TransactionTest extends GroupTestBase {
  private TestGroup group;

  @BeforeEach
  void openFirstGroup() throws IOException {
    group = openGroup(1, createRange("", "m"));
  }

  @Test
  void readsSeeTheNewestVersionAtOrBelowTheirTimestamp() {
    group.commitWrite("a=1", 10);
    group.commitWrite("a=", 20);
    group.commitWrite("a", 30);
    group.commitWrite("a=4", 40);

    assertThat(Stream.of(9, 10, 19, 20, 30, 39, 40).map(readTs -> group.readValue("a", readTs)))
        .containsExactly(null, "1", "1", "", null, null, "4");
  }

  @Test
  void commandSeesEarlierCommandsOfItsBatch() {
    group.applyCommands(
        createPrewrite(1, "a", "a=1"),
        createCommit(1, "a", 2),
        createPrewrite(3, "a", "a=2"),
        createCommit(3, "a", 4));

    assertThat(group.readValue("a", 2)).isEqualTo("1");
    assertThat(group.readChangelog()).containsExactly("a=1@2", "a=2@4");
  }

  @Test
  void failedPrewriteTakesNoLock() {
    group.commitWrite("b=1", 20);
    group.applyCommands(createPrewrite(30, "c", "c=1"));

    group.assertError(createPrewrite(15, "a", "a=2", "b=2"), WRITE_CONFLICT);
    group.assertError(createPrewrite(35, "a", "a=2", "c=2"), LOCKED);
    group.assertError(createPrewrite(36, "a", "a=2", "z=2"), KvError.Code.WRONG_GROUP);
    assertThat(group.machine().getStatus().lockCount()).isEqualTo(1);
  }

  @Test
  void commitAtOrBelowTheClosedTimestampIsRejected() {
    group.applyCommands(createClose(50));

    assertThat(group.applyForStatus(createPrewrite(10, "a", "a=1")).getMinCommitTs()).isEqualTo(51);
    assertThat(group.applyForStatus(createCommit(10, "a", 50)).getState()).isEqualTo(PENDING);
    assertThat(group.applyForStatus(createCommit(10, "a", 51)).getCommitTs()).isEqualTo(51);
  }

  @Test
  void repeatedPrewriteChangesNothing() {
    group.applyCommands(createPrewrite(10, "a", "a=1"), createClose(50));
    assertThat(group.applyForStatus(createPrewrite(10, "a", "a=1")).getMinCommitTs()).isEqualTo(11);

    group.applyCommands(createCheck(10, "a", 70));
    assertThat(group.applyForStatus(createPrewrite(10, "a", "a=1")).getMinCommitTs()).isEqualTo(71);
  }

  @Test
  void commitRecordAnswersEveryLaterRequest() {
    group.commitWrite("a=1", 11);
    group.commitWrite("a=2", 21);

    assertThat(
            Stream.of(
                createCommit(10, "a", 99), createRollback(10, "a"), createCheck(10, "a", 9999)))
        .allMatch(command -> group.applyForStatus(command).getCommitTs() == 11);
    group.assertError(createPrewrite(10, "a", "a=1"), WRITE_CONFLICT);
    assertThat(group.readChangelog()).containsExactly("a=1@11", "a=2@21");
  }

  @Test
  void pushLetsAReaderPassWithoutAbortingTheWriter() {
    group.applyCommands(createPrewrite(10, "a", "a=1", "b=1"));
    assertThat(group.readValue("b", 10)).isNull();
    assertThat(group.readValue("b", 20)).isEqualTo("LOCKED");

    group.applyCommands(createResolve(10, group.applyForStatus(createCheck(10, "a", 20))));

    assertThat(group.readValue("b", 20)).isNull();
    assertThat(group.applyForStatus(createCommit(10, "a", 20)).getMinCommitTs()).isEqualTo(21);
    group.applyCommands(
        createResolve(10, group.applyForStatus(createCommit(10, "a", 21)), "b", "b"));
    assertThat(group.readChangelog()).containsExactly("a=1@21", "b=1@21");
  }

  @Test
  void absentPrimaryPermitsNoPushAndIsRolledBackAfterTheExpiry() {
    group.applyCommands(createPrewrite(10, "a", "b=1"));

    TransactionStatus status = group.applyForStatus(createCheck(10, "a", 10 + LOCK_TTL));
    group.applyCommands(createResolve(10, status));
    assertThat(status.getState()).isEqualTo(ABSENT);
    assertThat(group.readValue("b", 11)).isEqualTo("LOCKED");

    assertThat(group.applyForStatus(createCheck(10, "a", 11 + LOCK_TTL)).getState())
        .isEqualTo(ROLLED_BACK);
    assertThat(group.applyForStatus(createPrewrite(10, "a", "a=1")).getState())
        .isEqualTo(ROLLED_BACK);
    assertThat(group.applyForStatus(createCommit(10, "a", 2000)).getState()).isEqualTo(ROLLED_BACK);
    assertThat(group.machine().getStatus().lockUsage().heapBytes()).isZero();
  }

  @Test
  void heartbeatPostponesTheExpiry() {
    group.applyCommands(
        createPrewrite(10, "a", "a=1"),
        createHeartbeat(10, "a", 5000),
        createHeartbeat(10, "a", 4000));

    assertThat(group.applyForStatus(createCheck(10, "a", 5000)).getState()).isEqualTo(PENDING);
    assertThat(group.applyForStatus(createCheck(10, "a", 5001)).getState()).isEqualTo(ROLLED_BACK);
  }

  @Test
  void secondaryRefusesACommitBelowItsMinCommitTs() {
    group.applyCommands(
        createPrewrite(10, "a", "a=1"), createClose(50), createPrewrite(10, "a", "b=1"));
    TransactionStatus protocolViolation = group.applyForStatus(createCommit(10, "a", 20));

    group.assertError(createResolve(10, protocolViolation), KvError.Code.INVALID_ARGUMENT);
  }

  @Test
  void malformedOperationsAreErrorsAndLeaveTheReplicaRunning() {
    Stream.of(
            createCommand(KvOperation.newBuilder()),
            createPrewrite(10, "", "a=1"),
            createPrewrite(10, "a", "=1"),
            createPrewrite(-1, "a", "a=1"),
            createPrewrite(Long.MAX_VALUE, "a", "a=1"),
            createPrewrite(10, "a", "a".repeat(Limits.MAX_KEY_BYTES + 1)),
            createPrewrite(10, "a", "a=" + "v".repeat(Limits.MAX_VALUE_BYTES + 1)),
            createCommit(10, "", 11),
            createRollback(Long.MAX_VALUE, "a"),
            createCheck(10, "a", Long.MAX_VALUE),
            createResolve(10, TransactionStatus.newBuilder().setStateValue(99).build()))
        .forEach(command -> group.assertError(command, KvError.Code.INVALID_ARGUMENT));

    assertThat(group.readValue("a", -1)).isEqualTo("TIMESTAMP_TOO_OLD");
    assertThat(group.machine().getStatus().lockCount()).isZero();
  }

  @Test
  void lockMemoryFitsTheLargestTransactionAndIsBounded() {
    ByteString value = ByteString.copyFrom(new byte[660]);
    Function<Integer, Command> createLargestPrewrite =
        startTs -> {
          var request =
              PrewriteRequest.newBuilder().setStartTs(startTs).setPrimaryKey(toBytes("a"));
          for (int index = 0; index < Limits.MAX_TRANSACTION_KEYS; index++) {
            request.addMutationsBuilder().setKey(toBytes(startTs + "/" + index)).setValue(value);
          }
          return createCommand(KvOperation.newBuilder().setPrewrite(request));
        };

    group.applyCommands(createLargestPrewrite.apply(10));
    group.assertError(createLargestPrewrite.apply(9), OVERLOADED);
    group.assertError(createLargestPrewrite.apply(11), WRITE_CONFLICT);
    group.applyCommands(createRollback(10, "a"), createLargestPrewrite.apply(11));
  }
}

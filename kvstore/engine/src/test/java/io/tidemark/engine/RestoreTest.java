package io.tidemark.engine;

import static io.tidemark.api.proto.KvError.Code.RESTORING;
import static io.tidemark.engine.TestCommands.createBeginMove;
import static io.tidemark.engine.TestCommands.createPrewrite;
import static io.tidemark.engine.TestCommands.createRange;
import static io.tidemark.engine.TestCommands.toBytes;
import static io.tidemark.engine.proto.Rejection.Reason.CONFLICT;
import static io.tidemark.engine.proto.Rejection.Reason.NOT_EMPTY;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.KeyRange;
import io.tidemark.api.proto.RestoreInfo;
import io.tidemark.engine.proto.BeginRestore;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.EndRestore;
import io.tidemark.engine.proto.IngestFile;
import io.tidemark.engine.proto.Rejection;
import io.tidemark.engine.storage.Table;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RestoreTest extends GroupTestBase {
  private static final KeyRange RESTORED = createRange("a", "f");

  private TestGroup group;

  @BeforeEach
  void openFirstGroup() throws IOException {
    group = openGroup(1, createRange("", "c"), createRange("c", "m"));
  }

  @Test
  void restoredRangesServeOnlyAfterTheRestoreAndFromItsTimestamp() throws IOException {
    group.applyCommands(
        createBegin("first", RESTORED), createIngest("first"), createBegin("first", RESTORED));
    assertThat(group.readValue("b", 100)).isEqualTo("RESTORING");
    group.assertError(createPrewrite(100, "b", "b=1"), RESTORING);
    group.assertRejection(createBeginMove("b", 2), CONFLICT);
    group.assertRejection(createBegin("second", createRange("e", "g")), CONFLICT);
    group.commitWrite("g=1", 10);

    group.applyCommands(createEnd(EndRestore.newBuilder().setRestoreId("first").setEndTs(50)));
    TestGroup other = openGroup(2);
    group.moveRegion("b", other, 60);

    assertThat(other.readValue("b", 50)).isEqualTo("restored");
    assertThat(other.readValue("b", 49)).isEqualTo("TIMESTAMP_TOO_OLD");
    assertThat(group.readValue("g", 10)).isEqualTo("1");
    assertThat(group.readChangelog()).containsExactly("g=1@10");
  }

  @Test
  void restoreErasesOlderHistoryAndRefusesReadsOfIt() {
    group.commitWrite("b=newer", 70);
    group.commitWrite("b", 80);

    group.applyCommands(createBegin("id", RESTORED), createIngest("id"));
    group.applyCommands(createEnd(EndRestore.newBuilder().setRestoreId("id").setEndTs(50)));

    assertThat(group.readValue("b", 90)).isEqualTo("restored");
    assertThat(group.readValue("b", 75)).isEqualTo("TIMESTAMP_TOO_OLD");
    assertThat(countRows(group, Table.HISTORY)).isZero();
  }

  @Test
  void restoreNeedsEmptyHeldRanges() {
    group.commitWrite("b=", 10);
    group.applyCommands(createPrewrite(20, "g", "g=1"));

    group.assertRejection(createBegin("id", RESTORED), NOT_EMPTY);
    group.assertRejection(createBegin("id", createRange("f", "h")), NOT_EMPTY);
    group.assertRejection(createBegin("id", createRange("h", "n")), Rejection.Reason.WRONG_GROUP);
    assertThat(group.readValue("b", 10)).isEmpty();
  }

  @Test
  void abortErasesTheRangesAndRejectsLateCommands() throws IOException {
    group.applyCommands(createBegin("id", RESTORED), createIngest("id"));

    group.applyCommands(createEnd(EndRestore.newBuilder().setRestoreId("id")));

    TestGroup replica = copyReplica(group);
    replica.assertRejection(createIngest("id"), CONFLICT);
    replica.assertRejection(createBegin("id", RESTORED), Rejection.Reason.INVALID_ARGUMENT);
    assertThat(replica.readValue("b", 100)).isNull();
  }

  @Test
  void snapshotKeepsTheFirstOutcomeOfEachRestore() throws IOException {
    group.applyCommands(
        createEnd(EndRestore.newBuilder().setRestoreId("committed").setEndTs(50)),
        createEnd(EndRestore.newBuilder().setRestoreId("committed")),
        createEnd(EndRestore.newBuilder().setRestoreId("aborted")),
        createEnd(EndRestore.newBuilder().setRestoreId("aborted").setEndTs(50)),
        createBegin("unfinished", RESTORED));

    var restores = copyReplica(group).machine().listRestores();

    assertThat(restores.getCommittedRestoreIdsList()).containsExactly("committed");
    assertThat(restores.getRestoresList())
        .containsExactly(
            RestoreInfo.newBuilder()
                .setRestoreId("unfinished")
                .addRanges(RESTORED.toMessage())
                .build());
  }

  @Test
  void reservationBlocksClientsButErasesNothing() throws IOException {
    group.commitWrite("b=1", 10);
    var reservation =
        BeginRestore.newBuilder().setRestoreId("id").addReservedRanges(KeyRange.ALL.toMessage());

    group.applyCommands(
        Command.newBuilder().setBeginRestore(reservation).build(), createBeginMove("d", 2));
    assertThat(copyReplica(group).readValue("b", 10)).isEqualTo("RESTORING");

    group.applyCommands(createEnd(EndRestore.newBuilder().setRestoreId("id")));
    assertThat(group.readValue("b", 10)).isEqualTo("1");
  }

  @Test
  void invalidFileIsRejected() {
    group.applyCommands(createBegin("id", RESTORED));
    var command =
        IngestFile.newBuilder().setRestoreId("id").setContents(toBytes("not a table".repeat(10)));

    group.assertRejection(
        Command.newBuilder().setIngestFile(command).build(), Rejection.Reason.INVALID_ARGUMENT);
    group.applyCommands(createIngest("id"));
  }

  @Test
  void fileWithAKeyOutsideTheFenceIsRejected() {
    group.commitWrite("g=1", 10);
    group.applyCommands(createBegin("id", RESTORED), createBegin("id", createRange("h", "j")));

    for (String keys : new String[] {"0b", "bf", "bgh", "bhj"}) {
      group.assertRejection(createIngest("id", keys), Rejection.Reason.INVALID_ARGUMENT);
    }

    group.applyCommands(createIngest("id", "abhi"));
    assertThat(group.readValue("g", 100)).isEqualTo("1");
  }

  private static Command createBegin(String restoreId, KeyRange range) {
    return Command.newBuilder()
        .setBeginRestore(
            BeginRestore.newBuilder().setRestoreId(restoreId).addRanges(range.toMessage()))
        .build();
  }

  private static Command createIngest(String restoreId) {
    return createIngest(restoreId, "b");
  }

  /** Each character of {@code keys} is a key. */
  private static Command createIngest(String restoreId, String keys) {
    byte[] record = (keys + "restored").getBytes(UTF_8);
    try (var writer = new IngestFileWriter()) {
      for (int index = 0; index < keys.length(); index++) {
        writer.addVersion(record, index, 1, record, keys.length(), 8, 40);
      }
      var command =
          IngestFile.newBuilder().setRestoreId(restoreId).setContents(writer.finishFile());
      return Command.newBuilder().setIngestFile(command).build();
    }
  }

  private static Command createEnd(EndRestore.Builder command) {
    return Command.newBuilder().setEndRestore(command).build();
  }
}

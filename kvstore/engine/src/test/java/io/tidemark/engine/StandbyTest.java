package io.tidemark.engine;

import static io.tidemark.engine.TestCommands.createBeginMove;
import static io.tidemark.engine.TestCommands.createClose;
import static io.tidemark.engine.TestCommands.createCommit;
import static io.tidemark.engine.TestCommands.createFinishMove;
import static io.tidemark.engine.TestCommands.createPrewrite;
import static io.tidemark.engine.TestCommands.createRange;
import static io.tidemark.engine.TestCommands.createRelease;
import static io.tidemark.engine.TestCommands.createRetention;
import static io.tidemark.engine.TestCommands.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.tidemark.api.Change;
import io.tidemark.api.FingerprintedRanges;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.Lineage;
import io.tidemark.api.proto.ChangeMessage;
import io.tidemark.api.proto.KvError;
import io.tidemark.api.proto.LaterWritesRequest;
import io.tidemark.api.proto.LogPosition;
import io.tidemark.api.proto.RangeRole;
import io.tidemark.api.proto.RangeRole.Phase;
import io.tidemark.api.proto.RoleStep;
import io.tidemark.api.proto.StandbyWrite;
import io.tidemark.api.proto.UndoKeys;
import io.tidemark.engine.proto.BeginRestore;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.CommandBatch;
import io.tidemark.engine.proto.EndRestore;
import io.tidemark.engine.proto.OutgoingMove;
import io.tidemark.engine.proto.Rejection;
import io.tidemark.engine.storage.Table;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StandbyTest extends GroupTestBase {
  private static final KeyRange RANGE = createRange("", "m");
  private static final long SEED_TS = 10;

  /** Written by release 0.7.0. Never regenerate it. */
  private static final Path FIXTURE = Path.of("src/test/resources/fixtures/v4-range-roles");

  private TestGroup group;
  private TestGroup other;

  @BeforeEach
  void seedStandby() throws IOException {
    group = openGroup(1, RANGE, createRange("m", ""));
    other = openGroup(2);
    group.applyCommands(createStep(createRole(Phase.STANDBY)).build());
    assertThat(group.readValue("a", SEED_TS)).isEqualTo("RESTORING");
    group.applyCommands(
        createBeginRestore("seed"),
        Command.newBuilder()
            .setEndRestore(EndRestore.newBuilder().setRestoreId("seed").setEndTs(1000))
            .build());
  }

  @Test
  void readsOnlyTheWrittenTimesAndRefusesWrites() throws IOException {
    group.applyCommands(createWrite(10, 20, "a=1@12", "a@15", "a=2@18"));
    group.applyCommands(createWrite(20, 20, "b=1@22"));

    for (TestGroup replica : List.of(group, copyReplica(group))) {
      assertThat(Stream.of(9, 10, 12, 15, 20, 22).map(readTs -> replica.readValue("a", readTs)))
          .containsExactly("TIMESTAMP_TOO_OLD", null, "1", null, "2", "RESTORING");
      assertThat(replica.tryCommand(createPrewrite(20, "a", "a=3")).getKv().getError().getMessage())
          .contains("standby");
      replica.assertRejection(createBeginRestore("other"), Rejection.Reason.INVALID_ARGUMENT);
      replica.commitWrite("x=1", 2000);
    }
  }

  @Test
  void snapshotFromBeforeAStopCannotReadTheErasedRange() {
    group.applyCommands(createWrite(10, 20, "a=1@12"));
    assertThat(group.readValue("a", 20)).isEqualTo("1");

    group.applyCommands(createErase(), createStep(createRole(Phase.STOPPED).setEndTs(30)).build());

    assertThat(group.readValue("a", 20)).isEqualTo("TIMESTAMP_TOO_OLD");
    assertThat(group.readValue("a", 30)).isNull();
  }

  /**
   * The snapshot has an ended fence, an open one, and a standby that began at 15 and has "a=1@12"
   * up to 20. The entry writes "a=2@25" up to 30, with a fingerprint.
   */
  @Test
  void opensTheRolesAndTheWriteOfRelease070() throws IOException {
    group.machine().loadSnapshot(FIXTURE.resolve("snapshot"));
    var entry = CommandBatch.parseFrom(Files.readAllBytes(FIXTURE.resolve("entry")));
    group.applyCommands(entry.getCommandsList().toArray(Command[]::new));

    assertThat(Stream.of(14, 20, 30, 31).map(readTs -> group.readValue("a", readTs)))
        .containsExactly("TIMESTAMP_TOO_OLD", "1", "2", "RESTORING");
    group.assertError(createPrewrite(2000, "x", "x=1"), KvError.Code.RESTORING);
    group.applyCommands(createFence("open", Phase.UNFENCED), createFence("ended", Phase.FENCED));
    group.commitWrite("x=1", 2002);
  }

  @Test
  void refusesAPeriodThatLeavesAGap() {
    group.assertRejection(createWrite(11, 20, "a=1@12"), Rejection.Reason.INVALID_ARGUMENT);
  }

  @Test
  void keepsItsOwnHistoryBelowTheGarbageCollectionTimestampOfTheGroup() {
    group.applyCommands(createWrite(10, 20, "a=1@12", "a=2@18"), createRetention(5000, 0));
    group.machine().collectGarbage();
    assertThat(group.readValue("a", 12)).isEqualTo("1");

    group.applyCommands(createStep(createRole(Phase.STANDBY).setGcTs(19)).build());
    group.machine().collectGarbage();
    assertThat(group.readValue("a", 12)).isEqualTo("TIMESTAMP_TOO_OLD");
    assertThat(countRows(group, Table.HISTORY)).isZero();
  }

  @Test
  void lateWriteDoesNotReviveACollectedDelete() {
    group.applyCommands(
        createWrite(10, 20, "a=1@12", "a@15"),
        createRetention(5000, 0),
        createStep(createRole(Phase.STANDBY).setGcTs(20)).build());
    group.machine().collectGarbage();
    assertThat(countRows(group, Table.LATEST)).isZero();

    group.applyCommands(createWrite(10, 13, "a=1@12"));

    assertThat(group.readValue("a", 20)).isNull();
  }

  @Test
  void moveCarriesTheRoleTheWrittenTimeAndTheWritesAfterThePrecopy() {
    group.applyCommands(createWrite(10, 20, "a=1@12"));
    OutgoingMove move = group.applyCommands(createBeginMove("a", 2)).getMove();
    other.applyCommands(group.readPages(move));
    group.applyCommands(createWrite(20, 30, "a=2@25"));
    other.applyCommands(group.readPages(group.applyCommands(createRelease(move, 900)).getMove()));
    group.applyCommands(createFinishMove(move));

    group.assertRejection(createWrite(30, 40), Rejection.Reason.WRONG_GROUP);
    assertThat(Stream.of(20, 30, 31).map(readTs -> other.readValue("a", readTs)))
        .containsExactly("1", "2", "RESTORING");
    other.assertError(createPrewrite(30, "a", "a=3"), KvError.Code.RESTORING);
  }

  @Test
  void fingerprintStandsOnlyForTheRegionsThatTheSenderKnew() throws IOException {
    TestGroup sparse = openGroup(3, createRange("a", "c"), createRange("e", "g"));
    TestGroup unseeded = openGroup(4, createRange("c", "e"));
    KeyRanges held = KeyRanges.of(createRange("a", "c"), createRange("e", "g"));
    sparse.applyCommands(
        Command.newBuilder()
            .setRoleStep(
                RoleStep.newBuilder()
                    .setRole(createRole(Phase.STANDBY).setIsRewind(true))
                    .addAllRanges(held.toMessages())
                    .setFinishRewind(true))
            .build());

    sparse.assertRejection(
        addFingerprint(createWrite(11, 20), held), Rejection.Reason.INVALID_ARGUMENT);
    sparse.assertRejection(
        addFingerprint(createWrite(10, 20, "d=1@12"), held), Rejection.Reason.INVALID_ARGUMENT);
    sparse.applyCommands(addFingerprint(createWrite(10, 20, "a=1@12", "f=1@13"), held));
    unseeded.moveRegion("d", sparse, 900);

    assertThat(Stream.of("a", "d", "f").map(key -> sparse.readValue(key, 20)))
        .containsExactly("1", "RESTORING", "1");
    sparse.assertRejection(addFingerprint(createWrite(20, 30), held), Rejection.Reason.WRONG_GROUP);
    sparse.assertRejection(
        addFingerprint(createWrite(20, 30), KeyRanges.of(held.getSpan())),
        Rejection.Reason.INVALID_ARGUMENT);
  }

  private static Command addFingerprint(Command command, KeyRanges held) {
    Command.Builder builder = command.toBuilder();
    builder
        .getRoleStepBuilder()
        .setHeldFingerprint(new FingerprintedRanges(held).computeFingerprint(KeyRanges.ALL));
    return builder.build();
  }

  @Test
  void promotionIsFinalAndRefusesEarlierTransactions() {
    group.applyCommands(
        createWrite(10, 20, "a=1@12"),
        createStep(createRole(Phase.PROMOTED).setEndTs(2000)).build(),
        createStep(createRole(Phase.STOPPING)).build());

    group.assertRejection(createWrite(20, 30, "a=2@25"), Rejection.Reason.INVALID_ARGUMENT);
    group.assertRejection(createErase(), Rejection.Reason.INVALID_ARGUMENT);
    group.assertError(createPrewrite(1999, "a", "a=3"), KvError.Code.WRITE_CONFLICT);
    group.commitWrite("a=3", 2002);
    assertThat(Stream.of(9, 20, 2002).map(readTs -> group.readValue("a", readTs)))
        .containsExactly("TIMESTAMP_TOO_OLD", "1", "3");
  }

  @Test
  void stopErasesOnlyTheStandby() {
    group.commitWrite("x=1", 2000);
    group.applyCommands(createWrite(10, 20, "a=1@12"), createErase());
    group.applyCommands(createStep(createRole(Phase.STOPPED)).build());
    group.commitWrite("b=1", 2002);

    group.applyCommands(createErase(), createStep(createRole(Phase.STANDBY)).build());

    assertThat(Stream.of("a", "b", "x").map(key -> group.readValue(key, 3000)))
        .containsExactly(null, "1", "1");
  }

  @Test
  void fenceLetsLockedTransactionsCommitAndKeepsItsFirstEnd() {
    group.applyCommands(createPrewrite(2000, "x", "x=1"), createFence("first", Phase.FENCED));
    group.assertError(createPrewrite(2001, "y", "y=1"), KvError.Code.RESTORING);
    group.applyCommands(createCommit(2000, "x", 2002));
    assertThat(group.readValue("x", 2002)).isEqualTo("1");

    group.applyCommands(
        createFence("first", Phase.UNFENCED),
        createFence("first", Phase.FENCED),
        createFence("first", Phase.SUPERSEDED));
    group.commitWrite("y=1", 2010);

    group.applyCommands(
        createFence("second", Phase.SUPERSEDED), createFence("second", Phase.UNFENCED));
    group.moveRegion("y", other, 2020);
    other.assertError(createPrewrite(2030, "y", "y=2"), KvError.Code.RESTORING);
  }

  @Test
  void fencedSourceKeepsTheHistoryThatARewindUndoes() throws IOException {
    TestGroup source = openGroup(3, RANGE);
    long commitTs = 2;
    for (String write : List.of("a=1", "b=1", "c=1", "d=1", "a=2", "a=3", "b", "c=2", "e=1")) {
      source.commitWrite(write, commitTs);
      commitTs += 2;
    }
    source.applyCommands(
        createRetention(9, 0),
        createStep(createRole(Phase.SUPERSEDED).setId("fence")).build(),
        createRetention(5000, 0));
    source.machine().collectGarbage();
    assertThat(
            Stream.of(8, 9)
                .map(
                    timestamp ->
                        source
                            .applyCommands(
                                createRangeStep(RoleStep.newBuilder().setInspectHistory(timestamp)))
                            .getRole()
                            .getHasHistory()))
        .containsExactly(false, true);
    List<ChangeMessage> later =
        source
            .machine()
            .readLaterWrites(
                LaterWritesRequest.newBuilder()
                    .addRanges(RANGE.toMessage())
                    .setAfterTs(SEED_TS)
                    .build())
            .getChangesList();
    assertThat(TestGroup.formatChanges(Lists.transform(later, Change::fromMessage)))
        .containsExactly("a=3@12", "b@14", "c=2@16", "e=1@18");

    RangeRole.Builder rewind = createRole(Phase.STANDBY).setIsRewind(true);
    Command undo =
        createRangeStep(
            RoleStep.newBuilder()
                .setRole(rewind)
                .setUndo(
                    UndoKeys.newBuilder()
                        .addAllKeys(Lists.transform(later, ChangeMessage::getKey))));
    source.applyCommands(
        undo,
        createRangeStep(RoleStep.newBuilder().setRole(rewind).setFinishRewind(true)),
        createWrite(10, 20, "c=3@11"),
        undo);
    assertThat(Stream.of("a", "b", "c", "d", "e").map(key -> source.readValue(key, 20)))
        .containsExactly("2", "1", "3", "1", null);
    assertThat(source.readValue("c", 10)).isEqualTo("1");

    source.applyCommands(
        createStep(rewind.setPhase(Phase.PROMOTED).setEndTs(6000)).build(),
        createStep(createRole(Phase.SUPERSEDED).setId("fence")).build());
    source.commitWrite("a=4", 6002);
  }

  @Test
  void fenceLosesItsHistoryWithARegionFromAnUnfencedGroup() throws IOException {
    TestGroup source = openGroup(3, RANGE);
    TestGroup target = openGroup(4);
    target.applyCommands(createStep(createRole(Phase.SUPERSEDED).setId("fence")).build());
    source.applyCommands(createRetention(50, 0));
    source.moveRegion("a", target, 60);
    assertThat(
            Stream.of(49, 50)
                .map(
                    timestamp ->
                        target
                            .applyCommands(
                                createRangeStep(RoleStep.newBuilder().setInspectHistory(timestamp)))
                            .getRole()
                            .getHasHistory()))
        .containsExactly(false, true);
  }

  @Test
  void onlyAFenceKeepsTheEpochThatShowsAPublishedEntry() throws IOException {
    TestGroup fenced = openGroup(3, RANGE);
    TestGroup oldCopy = copyReplica(fenced);
    fenced.applyCommands(createClose(20));
    Lineage published = fenced.readLineage();
    TestGroup unfenced = copyReplica(fenced);
    fenced.applyCommands(createFence("fence", Phase.SUPERSEDED));
    var entry =
        LogPosition.newBuilder()
            .setIndex(published.index())
            .setEpochId(published.epochs().getLast().id());
    Command inspection =
        Command.newBuilder().setRoleStep(RoleStep.newBuilder().setInspectEntry(entry)).build();
    Function<Integer, Stream<Boolean>> inspectInEpoch =
        epochId ->
            Stream.of(fenced, unfenced, oldCopy)
                .map(
                    replica ->
                        replica.applyEntry(epochId, inspection).getFirst().getRole().getHasEntry());

    assertThat(inspectInEpoch.apply(2)).containsExactly(true, true, false);

    long laterTs = Timestamps.plus(20, Duration.ofHours(1));
    for (TestGroup replica : List.of(fenced, unfenced, oldCopy)) {
      replica.applyEntry(/* epochId= */ 3, createClose(laterTs), createRetention(laterTs, 0));
    }
    assertThat(inspectInEpoch.apply(3)).containsExactly(true, false, false);
    assertThat(oldCopy.readLineage().conflictsWith(published))
        .as("a conflict is no longer visible")
        .isFalse();
  }

  private static Command createRangeStep(RoleStep.Builder step) {
    return Command.newBuilder().setRoleStep(step.addRanges(RANGE.toMessage())).build();
  }

  private static RangeRole.Builder createRole(Phase phase) {
    return RangeRole.newBuilder()
        .setId("standby")
        .setPhase(phase)
        .addRanges(RANGE.toMessage())
        .setSeedTs(SEED_TS);
  }

  private static Command.Builder createStep(RangeRole.Builder role) {
    return Command.newBuilder().setRoleStep(RoleStep.newBuilder().setRole(role));
  }

  private static Command createFence(String id, Phase phase) {
    return createStep(createRole(phase).setId(id).setRanges(0, createRange("m", "").toMessage()))
        .build();
  }

  private static Command createErase() {
    Command.Builder command = createStep(createRole(Phase.STOPPING));
    command.getRoleStepBuilder().addRanges(RANGE.toMessage()).setErase(true);
    return command.build();
  }

  private static Command createBeginRestore(String id) {
    return Command.newBuilder()
        .setBeginRestore(BeginRestore.newBuilder().setRestoreId(id).addRanges(RANGE.toMessage()))
        .build();
  }

  /** Each change is in the notation of {@link TestGroup#formatChanges}. */
  private static Command createWrite(long afterTs, long untilTs, String... changes) {
    var write = StandbyWrite.newBuilder().setAfterTs(afterTs).setUntilTs(untilTs);
    for (String change : changes) {
      String[] parts = change.split("[=@]", -1);
      var message =
          write
              .addChangesBuilder()
              .setKey(toBytes(parts[0]))
              .setCommitTs(Long.parseLong(parts[parts.length - 1]));
      if (parts.length == 3) {
        message.setValue(toBytes(parts[1]));
      }
    }
    Command.Builder command = createStep(createRole(Phase.STANDBY));
    command.getRoleStepBuilder().addRanges(RANGE.toMessage()).setWrite(write);
    return command.build();
  }
}

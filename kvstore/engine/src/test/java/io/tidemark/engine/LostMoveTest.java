package io.tidemark.engine;

import static io.tidemark.engine.TestCommands.createBeginMove;
import static io.tidemark.engine.TestCommands.createFinishMove;
import static io.tidemark.engine.TestCommands.createRange;
import static io.tidemark.engine.TestCommands.createRelease;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.tidemark.engine.move.PageLimits;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.InstalledMove;
import io.tidemark.engine.proto.MovePosition;
import io.tidemark.engine.proto.OutgoingMove;
import io.tidemark.engine.proto.RegionClaim;
import io.tidemark.engine.proto.RegionClaims;
import io.tidemark.engine.proto.Rejection;
import io.tidemark.engine.proto.RepairRegions;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A source group that continues from a replica without its latest moves. */
class LostMoveTest extends GroupTestBase {
  private TestGroup source;
  private TestGroup target;

  @BeforeEach
  void openGroups() throws IOException {
    source = openGroup(1, createRange("", "m"), createRange("m", "y"));
    target = openGroup(2);
    source.commitWrite("a=1", 10);
    source.commitWrite("b=1", 12);
    source.commitWrite("x=1", 14);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newMoveIsNotTakenForALostOne(boolean isInstalled) throws IOException {
    TestGroup survivor = copyReplica(source);
    if (isInstalled) {
      source.moveRegion("x", target, 50);
    } else {
      target.applyCommands(source.readPages(beginMove(source, "x", 0)));
    }

    OutgoingMove move = beginMove(survivor, "a", 60);
    target.applyCommands(survivor.readPages(move));
    target.applyCommands(
        survivor.readPages(survivor.applyCommands(createRelease(move, 70)).getMove()));
    survivor.applyCommands(createFinishMove(move));

    assertThat(target.readValue("a", 80)).isEqualTo("1");
    assertThat(target.readValue("b", 80)).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairErasesOnlyTheStalePartOfAMovingRegion(boolean isReleased) {
    OutgoingMove move = beginMove(source, "a", 20);
    if (isReleased) {
      source.applyCommands(createRelease(move, 30));
    }

    source.applyCommands(
        toCommand(createRepair().addStaleRanges(createRange("b", "m").toMessage())));

    assertThat(source.machine().listOutgoingMoves()).isEmpty();
    assertThat(source.readValue("a", 80)).isEqualTo("1");
    assertThat(source.readValue("b", 80)).isEqualTo("WRONG_GROUP");
    assertThat(source.readValue("x", 80)).isEqualTo("1");
  }

  @Test
  void repairCreatesAMissingRangeAndCannotBeAppliedLate() {
    Command repair = toCommand(createRepair().addMissingRanges(createRange("y", "").toMessage()));

    source.applyCommands(repair);
    source.commitWrite("z=1", 60);
    source.moveRegion("z", target, 70);

    source.assertRejection(repair, Rejection.Reason.CONFLICT);
    assertThat(target.readValue("z", 80)).isEqualTo("1");
  }

  @Test
  void repairHoldsAReleasedRegionThatHadReturnedInTheLostEntries() throws IOException {
    OutgoingMove released =
        source.applyCommands(createRelease(beginMove(source, "x", 0), 20)).getMove();
    TestGroup survivor = copyReplica(source);
    MovePosition start = MovePosition.getDefaultInstance();
    source
        .machine()
        .readMoveCommands(released, start, PageLimits.ofRows(1))
        .forEachRemaining(target::applyCommands);
    source.applyCommands(createFinishMove(released));
    target.moveRegion("x", source, 30);
    source = survivor;

    RegionClaim claim = listClaims(survivor).getClaimsList().getLast();
    assertThat(claim.getMoveSequence()).isEqualTo(released.getSequence());
    assertThat(claim.getTargetGroup()).isEqualTo(released.getTargetGroup());
    assertThat(listClaims(target).getInstalledMovesList())
        .extracting(InstalledMove::getSourceGroup, InstalledMove::getSequence)
        .containsExactly(tuple(1, released.getSequence()));
    assertThat(listClaims(target).getFirstActiveSequencesMap())
        .containsEntry(1, released.getSequence());

    survivor.applyCommands(toCommand(createRepair().addInstalledSequences(released.getSequence())));
    for (OutgoingMove move : survivor.machine().listOutgoingMoves()) {
      survivor
          .machine()
          .readMoveCommands(move, start, PageLimits.ofRows(1))
          .forEachRemaining(target::applyCommands);
      survivor.applyCommands(createFinishMove(move));
    }

    List<String> values = List.of(survivor.readValue("x", 80), target.readValue("x", 80));
    assertThat(values).containsOnlyOnce("1");
    survivor.moveRegion("x", target, 90);
    assertThat(target.readValue("x", 100)).isEqualTo("1");
  }

  @Test
  void repairedTargetIgnoresASupersededMove() throws IOException {
    OutgoingMove copying = beginMove(source, "x", 0);
    target.applyCommands(source.readPages(copying));
    OutgoingMove released = source.applyCommands(createRelease(copying, 20)).getMove();
    var repair =
        RepairRegions.newBuilder()
            .setExpectedNextMoveSequence(listClaims(target).getNextMoveSequence());
    repair.addSupersededMovesBuilder().setSourceGroup(1).setSequence(released.getSequence());

    target.applyCommands(toCommand(repair));
    TestGroup replica = copyReplica(target);
    replica.applyCommands(source.readPages(released));

    assertThat(replica.readValue("x", 80)).isEqualTo("WRONG_GROUP");
    assertThat(replica.machine().listIncompleteImports()).isEmpty();
  }

  @Test
  void repairRaisesTheEpochsAboveThoseOfLostMoves() throws IOException {
    TestGroup survivor = copyReplica(source);
    source.moveRegion("x", target, 20);
    long targetEpoch = listClaims(target).getClaims(0).getRegion().getEpoch();
    source = survivor;

    survivor.applyCommands(toCommand(createRepair().setRaisesEpochs(true)));

    assertThat(listClaims(survivor).getClaimsList())
        .hasSize(2)
        .allMatch(claim -> claim.getRegion().getEpoch() > targetEpoch);
    assertThat(survivor.readValue("x", 80)).isEqualTo("1");
  }

  @Test
  void recordsTheHighestTargetOnlyForACommandOfProtocolVersion3() throws IOException {
    beginMove(source, "a", 0);
    assertThat(listClaims(source).getMaxTargetGroup()).isZero();

    beginMove(source, "x", 20);
    assertThat(listClaims(copyReplica(source)).getMaxTargetGroup()).isEqualTo(2);
  }

  private OutgoingMove beginMove(TestGroup group, String key, long minSequence) {
    Command.Builder command = createBeginMove(key, target.id()).toBuilder();
    command.getBeginMoveBuilder().setMinSequence(minSequence);
    return group.applyCommands(command.build()).getMove();
  }

  private RepairRegions.Builder createRepair() {
    return RepairRegions.newBuilder()
        .setExpectedNextMoveSequence(listClaims(source).getNextMoveSequence())
        .setTimestamp(40);
  }

  private static RegionClaims listClaims(TestGroup group) {
    return group
        .applyCommands(Command.newBuilder().setListRegionClaims(true).build())
        .getRegionClaims();
  }

  private static Command toCommand(RepairRegions.Builder repair) {
    return Command.newBuilder().setRepairRegions(repair).build();
  }
}

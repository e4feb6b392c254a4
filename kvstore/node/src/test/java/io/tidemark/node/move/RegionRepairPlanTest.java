package io.tidemark.node.move;

import static io.tidemark.engine.proto.RegionClaim.Phase.COPYING;
import static io.tidemark.engine.proto.RegionClaim.Phase.HELD;
import static io.tidemark.engine.proto.RegionClaim.Phase.RELEASED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.engine.proto.InstalledMove;
import io.tidemark.engine.proto.RegionClaim;
import io.tidemark.engine.proto.RegionClaims;
import io.tidemark.engine.region.Region;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RegionRepairPlanTest {
  private static final GroupId GROUP = new GroupId(1);
  private static final GroupId OTHER_GROUP = new GroupId(2);

  @ParameterizedTest
  @CsvSource({
    "1, HELD, 2, HELD, true",
    "1, HELD, 2, RELEASED, true",
    "2, COPYING, 2, HELD, true",
    "2, RELEASED, 2, HELD, true",
    "2, HELD, 1, HELD, false",
    "2, HELD, 2, HELD, true",
    "2, HELD, 2, COPYING, false",
    "2, HELD, 2, RELEASED, false"
  })
  void erasesOnlyTheOverlapWithALaterClaim(
      long epoch,
      RegionClaim.Phase phase,
      long otherEpoch,
      RegionClaim.Phase otherPhase,
      boolean isStale) {
    RegionRepairPlan plan =
        RegionRepairPlan.createPlan(
            GROUP,
            /* hasReturned= */ false,
            Map.of(
                GROUP, createClaims(1, createClaim("", "m", epoch, phase)),
                OTHER_GROUP, createClaims(1, createClaim("c", "", otherEpoch, otherPhase))));

    assertThat(plan.staleRanges())
        .isEqualTo(isStale ? KeyRanges.of(createRange("c", "m")) : KeyRanges.of());
  }

  @Test
  void returnedGroupKeepsARegionThatItsSourceHoldsAtTheSameEpoch() {
    RegionClaims claims = createClaims(1, createClaim("", "", 2, HELD));

    RegionRepairPlan plan =
        RegionRepairPlan.createPlan(
            GROUP, /* hasReturned= */ true, Map.of(GROUP, claims, OTHER_GROUP, claims));

    assertThat(plan.staleRanges()).isEqualTo(KeyRanges.of());
  }

  @Test
  void releasedRegionIsNotMissing() {
    RegionRepairPlan plan =
        RegionRepairPlan.createPlan(
            GROUP,
            /* hasReturned= */ false,
            Map.of(
                GROUP, createClaims(1, createClaim("", "c", 1, COPYING)),
                OTHER_GROUP, createClaims(1, createClaim("c", "m", 2, RELEASED))));

    assertThat(plan.missingRanges()).isEqualTo(KeyRanges.of(createRange("m", "")));
  }

  @ParameterizedTest
  @CsvSource({"1, 7, 7, true", "1, 8, 8, true", "1, 7, 8, false", "3, 8, 7, false"})
  void listsAReleasedMoveOnlyIfItsTargetHasInstalledIt(
      int sourceGroup, long firstActiveSequence, long installedSequence, boolean isInstalled) {
    RegionClaim released =
        createClaim("", "c", 2, RELEASED).toBuilder()
            .setMoveSequence(7)
            .setTargetGroup(OTHER_GROUP.value())
            .build();
    RegionClaims.Builder target =
        RegionClaims.newBuilder().putFirstActiveSequences(sourceGroup, firstActiveSequence);
    target.addInstalledMovesBuilder().setSourceGroup(sourceGroup).setSequence(installedSequence);

    assertThat(
            RegionRepairPlan.listInstalledSequences(
                GROUP, Map.of(GROUP, createClaims(8, released), OTHER_GROUP, target.build())))
        .isEqualTo(isInstalled ? List.of(7L) : List.of());
  }

  @Test
  void namesTheKeysOfAnInstalledMoveThatNoOtherGroupHolds() {
    RegionClaims target =
        createClaims(1, createClaim("c", "", 2, HELD)).toBuilder()
            .putFirstActiveSequences(GROUP.value(), 8)
            .build();

    RegionRepairPlan plan =
        RegionRepairPlan.createPlan(
            GROUP,
            /* hasReturned= */ false,
            Map.of(GROUP, createClaims(8, createRelease(OTHER_GROUP)), OTHER_GROUP, target));

    assertThat(plan.revertedRanges()).isEqualTo(KeyRanges.of(createRange("", "c")));
  }

  @ParameterizedTest
  @CsvSource({"3, true", "1, false"})
  void supersedesAnIncomingMoveOnlyIfAnotherGroupHasALaterCopy(long epoch, boolean isSuperseded) {
    RegionRepairPlan plan =
        RegionRepairPlan.createPlan(
            GROUP,
            /* hasReturned= */ false,
            Map.of(
                GROUP,
                createClaims(1),
                OTHER_GROUP,
                createClaims(8, createRelease(GROUP)),
                new GroupId(3),
                createClaims(1, createClaim("c", "", epoch, HELD))));

    var move =
        InstalledMove.newBuilder().setSourceGroup(OTHER_GROUP.value()).setSequence(7).build();
    assertThat(plan.supersededMoves()).isEqualTo(isSuperseded ? List.of(move) : List.of());
    assertThat(plan.missingRanges()).isEqualTo(KeyRanges.of());
    assertThat(plan.sourcesToRepair()).isEqualTo(isSuperseded ? Set.of(OTHER_GROUP) : Set.of());
  }

  @ParameterizedTest
  @CsvSource({"c, true", "m, false"})
  void repairsTheSourceOfAnInstalledMoveOnlyIfItHasTheOnlyCopyOfAKey(
      String endKey, boolean hasOnlyCopy) {
    RegionClaims target =
        createClaims(1, createClaim("", endKey, 2, HELD)).toBuilder()
            .putFirstActiveSequences(OTHER_GROUP.value(), 8)
            .build();

    RegionRepairPlan plan =
        RegionRepairPlan.createPlan(
            GROUP,
            /* hasReturned= */ false,
            Map.of(GROUP, target, OTHER_GROUP, createClaims(8, createRelease(GROUP))));

    assertThat(plan.sourcesToRepair()).isEqualTo(hasOnlyCopy ? Set.of(OTHER_GROUP) : Set.of());
  }

  @ParameterizedTest
  @CsvSource({"0, false", "2, false", "3, true"})
  void detectsAMoveToAGroupThatTheTableLacks(int maxTargetGroup, boolean isUnknown) {
    var source = RegionClaims.newBuilder().setMaxTargetGroup(maxTargetGroup).build();

    assertThat(
            RegionRepairPlan.hasUnknownTarget(Map.of(GROUP, source, OTHER_GROUP, createClaims(1))))
        .isEqualTo(isUnknown);
  }

  /** Expected to fail: a move before protocol version 3 does not record its target. */
  @Test
  void knownIssueCreatesTheRangeOfAGroupThatNoMoveHasRecorded() {
    var claims =
        Map.of(GROUP, createClaims(1), OTHER_GROUP, createClaims(2, createClaim("", "m", 1, HELD)));
    assertThat(RegionRepairPlan.hasUnknownTarget(claims)).isFalse();

    KeyRanges missingRanges =
        RegionRepairPlan.createPlan(GROUP, /* hasReturned= */ false, claims).missingRanges();

    assertThatThrownBy(() -> assertThat(missingRanges.ranges()).isEmpty())
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("[m..]");
  }

  @Test
  void detectsAMoveThatEndedBetweenTwoReads() {
    var moving = Map.of(GROUP, createClaims(5, createClaim("", "c", 2, RELEASED)));
    var held = Map.of(GROUP, createClaims(4, createClaim("", "c", 1, HELD)));
    var finished = Map.of(GROUP, createClaims(5));

    assertThat(RegionRepairPlan.haveSameMoves(moving, finished)).isFalse();
    assertThat(RegionRepairPlan.haveSameMoves(held, finished)).isFalse();
    assertThat(RegionRepairPlan.haveSameMoves(moving, Map.copyOf(moving))).isTrue();
  }

  private static RegionClaim createRelease(GroupId target) {
    return createClaim("", "m", 2, RELEASED).toBuilder()
        .setMoveSequence(7)
        .setTargetGroup(target.value())
        .build();
  }

  private static RegionClaims createClaims(long nextMoveSequence, RegionClaim... claims) {
    return RegionClaims.newBuilder()
        .setNextMoveSequence(nextMoveSequence)
        .addAllClaims(List.of(claims))
        .build();
  }

  private static RegionClaim createClaim(
      String startKey, String endKey, long epoch, RegionClaim.Phase phase) {
    return RegionClaim.newBuilder()
        .setRegion(new Region(createRange(startKey, endKey), epoch).toMessage())
        .setPhase(phase)
        .build();
  }

  private static KeyRange createRange(String startKey, String endKey) {
    return KeyRange.ofBounds(Key.ofUtf8(startKey), Key.ofUtf8(endKey));
  }
}

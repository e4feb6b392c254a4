package io.tidemark.node.move;

import static io.tidemark.store.proto.RegionClaim.Phase.COPYING;
import static io.tidemark.store.proto.RegionClaim.Phase.HELD;
import static io.tidemark.store.proto.RegionClaim.Phase.RELEASED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.store.proto.RegionClaim;
import io.tidemark.store.proto.RegionClaims;
import io.tidemark.store.region.Region;
import java.util.List;
import java.util.Map;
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
    "2, HELD, 2, HELD, false",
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
            Map.of(
                GROUP, createClaims(1, createClaim("", "m", epoch, phase)),
                OTHER_GROUP, createClaims(1, createClaim("c", "", otherEpoch, otherPhase))));

    assertThat(plan.staleRanges())
        .isEqualTo(isStale ? KeyRanges.of(createRange("c", "m")) : KeyRanges.of());
  }

  @Test
  void releasedRegionIsNotMissing() {
    RegionRepairPlan plan =
        RegionRepairPlan.createPlan(
            GROUP,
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

  /** Expected to fail: neither repair erases the old copy if a skipped group's disks return. */
  @Test
  void knownIssueLeavesARegionInTwoGroupsIfASkippedGroupReturns() {
    RegionClaims oldCopy = createClaims(1, createClaim("", "", 1, HELD));
    RegionClaims laterCopy = createClaims(1, createClaim("", "", 2, HELD));

    List<RegionRepairPlan> plans =
        List.of(
            RegionRepairPlan.createPlan(GROUP, Map.of(GROUP, oldCopy)),
            RegionRepairPlan.createPlan(
                OTHER_GROUP, Map.of(GROUP, oldCopy, OTHER_GROUP, laterCopy)));

    long copyCount = plans.stream().filter(plan -> plan.staleRanges().isEmpty()).count();
    assertThatThrownBy(() -> assertThat(copyCount).as("copyCount").isOne())
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("but was: 2L");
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

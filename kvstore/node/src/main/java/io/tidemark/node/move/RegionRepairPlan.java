package io.tidemark.node.move;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.engine.proto.InstalledMove;
import io.tidemark.engine.proto.RegionClaim;
import io.tidemark.engine.proto.RegionClaims;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What a group must change after it has lost entries. Pure.
 *
 * <p>The group has changed no region since the loss, so each of its claims was once true. A key's
 * epoch rises with each move, so of two such claims the greater one is the later.
 *
 * @param staleRanges keys that the group had moved away in the lost entries
 * @param missingRanges keys that no group holds or has released
 * @param revertedRanges keys that the group keeps, although they had left it and returned
 * @param supersededMoves moves that their sources have not finished, although the group had
 *     installed them in the lost entries and moved keys on. A second install would duplicate those.
 * @param sourcesToRepair other groups that have the only copy of released keys, and would erase it
 *     because the target acknowledges the move without an import. Their repair holds the keys
 *     again.
 */
record RegionRepairPlan(
    KeyRanges staleRanges,
    KeyRanges missingRanges,
    KeyRanges revertedRanges,
    List<InstalledMove> supersededMoves,
    Set<GroupId> sourcesToRepair) {
  private static final Comparator<RegionClaim> CLAIM_ORDER =
      comparingLong((RegionClaim claim) -> claim.getRegion().getEpoch())
          .thenComparing(RegionClaim::getPhase);

  /**
   * {@code claimsByGroup} has every group that has a replica, and must pass {@link #haveSameMoves}.
   *
   * <p>Two groups hold a key at one epoch only if the source of a move was repaired while its
   * target was skipped. The target's copy is the later one.
   *
   * @param hasReturned whether {@code group} has been skipped since its last repair
   */
  static RegionRepairPlan createPlan(
      GroupId group, boolean hasReturned, Map<GroupId, RegionClaims> claimsByGroup) {
    RegionClaims own = requireNonNull(claimsByGroup.get(group));
    RangeMap<Key, RegionClaim> ownClaims = TreeRangeMap.create();
    own.getClaimsList().forEach(claim -> ownClaims.put(toRange(claim), claim));
    List<KeyRange> claimedRanges = new ArrayList<>();
    List<KeyRange> staleRanges = new ArrayList<>();
    List<InstalledMove> supersededMoves = new ArrayList<>();
    Set<GroupId> sourcesToRepair = new HashSet<>();
    claimsByGroup.forEach(
        (source, claims) -> {
          for (RegionClaim claim : claims.getClaimsList()) {
            claimedRanges.add(toKeyRange(claim));
            staleRanges.addAll(
                listOlderRanges(ownClaims, claim, !hasReturned && !source.equals(group)));
            if (claim.getPhase() != RegionClaim.Phase.RELEASED || source.equals(group)) {
              continue;
            }
            KeyRanges laterRanges = findLaterRanges(claim, claimsByGroup);
            boolean isInstalled = isInstalled(source, claim, claimsByGroup);
            boolean isSuperseded =
                claim.getTargetGroup() == group.value() && !isInstalled && !laterRanges.isEmpty();
            if (isSuperseded) {
              supersededMoves.add(
                  InstalledMove.newBuilder()
                      .setSourceGroup(source.value())
                      .setSequence(claim.getMoveSequence())
                      .build());
            }
            if ((isInstalled || isSuperseded) && !laterRanges.encloses(toKeyRange(claim))) {
              sourcesToRepair.add(source);
            }
          }
        });
    List<KeyRange> revertedRanges =
        streamInstalledClaims(group, claimsByGroup).map(RegionRepairPlan::toKeyRange).toList();
    return new RegionRepairPlan(
        new KeyRanges(staleRanges),
        new KeyRanges(claimedRanges).complement(),
        new KeyRanges(revertedRanges).subtract(new KeyRanges(staleRanges)),
        supersededMoves,
        sourcesToRepair);
  }

  RegionRepairPlan withoutMissingRanges() {
    return new RegionRepairPlan(
        staleRanges, KeyRanges.of(), revertedRanges, supersededMoves, sourcesToRepair);
  }

  /** Returns whether a region has moved toward a group that {@code claimsByGroup} lacks. */
  static boolean hasUnknownTarget(Map<GroupId, RegionClaims> claimsByGroup) {
    return claimsByGroup.values().stream()
        .map(RegionClaims::getMaxTargetGroup)
        .anyMatch(target -> target != 0 && !claimsByGroup.containsKey(new GroupId(target)));
  }

  /**
   * Returns the sequences of the released moves of {@code group} that their targets have installed.
   * A target would acknowledge their pages without an import, although the region may have returned
   * to {@code group} in the lost entries.
   */
  static List<Long> listInstalledSequences(
      GroupId group, Map<GroupId, RegionClaims> claimsByGroup) {
    return streamInstalledClaims(group, claimsByGroup).map(RegionClaim::getMoveSequence).toList();
  }

  /**
   * Returns whether no move began or ended between two consecutive reads of all groups. Otherwise
   * {@code second} can lack a region that moved from a group read later to one read earlier.
   */
  static boolean haveSameMoves(
      Map<GroupId, RegionClaims> first, Map<GroupId, RegionClaims> second) {
    return Maps.transformValues(first, RegionRepairPlan::retainMoves)
        .equals(Maps.transformValues(second, RegionRepairPlan::retainMoves));
  }

  private static Stream<RegionClaim> streamInstalledClaims(
      GroupId group, Map<GroupId, RegionClaims> claimsByGroup) {
    return requireNonNull(claimsByGroup.get(group)).getClaimsList().stream()
        .filter(claim -> claim.getPhase() == RegionClaim.Phase.RELEASED)
        .filter(claim -> isInstalled(group, claim, claimsByGroup));
  }

  private static boolean isInstalled(
      GroupId source, RegionClaim released, Map<GroupId, RegionClaims> claimsByGroup) {
    RegionClaims target = claimsByGroup.get(new GroupId(released.getTargetGroup()));
    return target != null && hasInstalled(target, source, released.getMoveSequence());
  }

  /** Returns the keys of {@code claim} for which {@code ownClaims} has an earlier claim. */
  private static List<KeyRange> listOlderRanges(
      RangeMap<Key, RegionClaim> ownClaims, RegionClaim claim, boolean includesTies) {
    return ownClaims.subRangeMap(toRange(claim)).asMapOfRanges().entrySet().stream()
        .filter(overlap -> CLAIM_ORDER.compare(overlap.getValue(), claim) < (includesTies ? 1 : 0))
        .map(
            overlap ->
                new KeyRange(overlap.getKey().lowerEndpoint(), overlap.getKey().upperEndpoint()))
        .toList();
  }

  /** Returns the keys of {@code claim} for which any group has a later claim. */
  private static KeyRanges findLaterRanges(
      RegionClaim claim, Map<GroupId, RegionClaims> claimsByGroup) {
    KeyRange range = toKeyRange(claim);
    return new KeyRanges(
        claimsByGroup.values().stream()
            .flatMap(claims -> claims.getClaimsList().stream())
            .filter(other -> CLAIM_ORDER.compare(claim, other) < 0)
            .flatMap(other -> range.intersect(toKeyRange(other)).stream())
            .toList());
  }

  private static boolean hasInstalled(RegionClaims target, GroupId source, long sequence) {
    return sequence < target.getFirstActiveSequencesOrDefault(source.value(), 0)
        || target.getInstalledMovesList().stream()
            .anyMatch(
                move -> move.getSourceGroup() == source.value() && move.getSequence() == sequence);
  }

  private static RegionClaims retainMoves(RegionClaims claims) {
    return RegionClaims.newBuilder()
        .setNextMoveSequence(claims.getNextMoveSequence())
        .addAllClaims(
            claims.getClaimsList().stream()
                .filter(claim -> claim.getPhase() != RegionClaim.Phase.HELD)
                .toList())
        .build();
  }

  private static KeyRange toKeyRange(RegionClaim claim) {
    return KeyRange.fromMessage(claim.getRegion().getRange());
  }

  private static Range<Key> toRange(RegionClaim claim) {
    KeyRange range = toKeyRange(claim);
    return Range.closedOpen(range.startKey(), range.endKey());
  }
}

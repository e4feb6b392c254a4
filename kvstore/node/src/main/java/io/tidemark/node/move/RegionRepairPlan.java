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
import io.tidemark.store.proto.RegionClaim;
import io.tidemark.store.proto.RegionClaims;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * What a group must change after it has lost entries. Pure.
 *
 * <p>The group has changed no region since the loss, so each of its claims was once true. A key's
 * epoch rises with each move, so of two such claims the greater one is the later.
 *
 * @param staleRanges keys that the group had moved away in the lost entries
 * @param missingRanges keys that no group holds or has released
 */
record RegionRepairPlan(KeyRanges staleRanges, KeyRanges missingRanges) {
  private static final Comparator<RegionClaim> CLAIM_ORDER =
      comparingLong((RegionClaim claim) -> claim.getRegion().getEpoch())
          .thenComparing(RegionClaim::getPhase);

  /**
   * {@code claimsByGroup} has every group that has a replica, and must pass {@link #haveSameMoves}.
   */
  static RegionRepairPlan createPlan(GroupId group, Map<GroupId, RegionClaims> claimsByGroup) {
    RangeMap<Key, RegionClaim> ownClaims = TreeRangeMap.create();
    requireNonNull(claimsByGroup.get(group))
        .getClaimsList()
        .forEach(claim -> ownClaims.put(toRange(claim), claim));
    List<KeyRange> claimedRanges = new ArrayList<>();
    List<KeyRange> staleRanges = new ArrayList<>();
    for (RegionClaims claims : claimsByGroup.values()) {
      for (RegionClaim claim : claims.getClaimsList()) {
        claimedRanges.add(KeyRange.fromMessage(claim.getRegion().getRange()));
        ownClaims
            .subRangeMap(toRange(claim))
            .asMapOfRanges()
            .forEach(
                (overlap, ownClaim) -> {
                  if (CLAIM_ORDER.compare(ownClaim, claim) < 0) {
                    staleRanges.add(new KeyRange(overlap.lowerEndpoint(), overlap.upperEndpoint()));
                  }
                });
      }
    }
    return new RegionRepairPlan(
        new KeyRanges(staleRanges), new KeyRanges(claimedRanges).complement());
  }

  /**
   * Returns the sequences of the released moves of {@code group} that their targets have installed.
   * A target would acknowledge their pages without an import, although the region may have returned
   * to {@code group} in the lost entries.
   */
  static List<Long> listInstalledSequences(
      GroupId group, Map<GroupId, RegionClaims> claimsByGroup) {
    return requireNonNull(claimsByGroup.get(group)).getClaimsList().stream()
        .filter(claim -> claim.getPhase() == RegionClaim.Phase.RELEASED)
        .filter(
            claim -> {
              RegionClaims target = claimsByGroup.get(new GroupId(claim.getTargetGroup()));
              return target != null && hasInstalled(target, group, claim.getMoveSequence());
            })
        .map(RegionClaim::getMoveSequence)
        .toList();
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

  private static Range<Key> toRange(RegionClaim claim) {
    KeyRange range = KeyRange.fromMessage(claim.getRegion().getRange());
    return Range.closedOpen(range.startKey(), range.endKey());
  }
}

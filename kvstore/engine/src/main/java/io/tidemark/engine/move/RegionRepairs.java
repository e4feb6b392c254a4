package io.tidemark.engine.move;

import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.engine.error.CommandRejectedException;
import io.tidemark.engine.proto.OutgoingMove;
import io.tidemark.engine.proto.RegionClaim;
import io.tidemark.engine.proto.RegionClaims;
import io.tidemark.engine.proto.Rejection;
import io.tidemark.engine.proto.RepairRegions;
import io.tidemark.engine.region.Region;
import io.tidemark.engine.region.RegionTable;
import io.tidemark.engine.watermark.WatermarkTracker;
import java.util.List;

/** Brings the regions of a group that has lost entries in line with those of the other groups. */
public final class RegionRepairs {
  private final RegionTable regions;
  private final WatermarkTracker watermarks;
  private final OutgoingMoves outgoingMoves;
  private final IncomingMoves incomingMoves;
  private final RegionData data;

  public RegionRepairs(
      RegionTable regions,
      WatermarkTracker watermarks,
      OutgoingMoves outgoingMoves,
      IncomingMoves incomingMoves,
      RegionData data) {
    this.regions = regions;
    this.watermarks = watermarks;
    this.outgoingMoves = outgoingMoves;
    this.incomingMoves = incomingMoves;
    this.data = data;
  }

  /** Returns the held and the released regions, and the incoming moves that have ended. */
  public RegionClaims listClaims() {
    var claims =
        RegionClaims.newBuilder()
            .setNextMoveSequence(outgoingMoves.getNextSequence())
            .setMaxTargetGroup(outgoingMoves.getMaxTargetGroup());
    KeyRanges movingRanges = outgoingMoves.getMovingRanges();
    for (Region region : regions.findOverlapping(KeyRange.ALL)) {
      if (!movingRanges.overlaps(region.range())) {
        claims.addClaimsBuilder().setRegion(region.toMessage()).setPhase(RegionClaim.Phase.HELD);
      }
    }
    for (OutgoingMove move : outgoingMoves.findOverlapping(KeyRange.ALL)) {
      claims
          .addClaimsBuilder()
          .setRegion(move.getRegion())
          .setMoveSequence(move.getSequence())
          .setTargetGroup(move.getTargetGroup())
          .setPhase(move.hasHandoff() ? RegionClaim.Phase.RELEASED : RegionClaim.Phase.COPYING);
    }
    incomingMoves.describeEndedMoves(claims);
    return claims.build();
  }

  public void repairRegions(RepairRegions command) {
    if (command.getExpectedNextMoveSequence() != outgoingMoves.getNextSequence()) {
      throw new CommandRejectedException(
          Rejection.Reason.CONFLICT,
          "expected_next_move_sequence is %d, but the group is at %d",
          command.getExpectedNextMoveSequence(),
          outgoingMoves.getNextSequence());
    }
    KeyRanges staleRanges = KeyRanges.fromMessages(command.getStaleRangesList());
    KeyRanges missingRanges = KeyRanges.fromMessages(command.getMissingRangesList());
    missingRanges.forEach(this::checkUnclaimed);

    outgoingMoves.cancelMovesAfterLoss(
        staleRanges, command.getInstalledSequencesList(), command.getTimestamp());
    for (KeyRange range : staleRanges) {
      List.copyOf(regions.findOverlapping(range)).forEach(region -> eraseOverlap(region, range));
    }
    command.getSupersededMovesList().forEach(incomingMoves::markInstalled);
    if (command.getRaisesEpochs()) {
      for (Region region : List.copyOf(regions.findOverlapping(KeyRange.ALL))) {
        regions.raiseEpoch(
            new Region(region.range(), Math.max(region.epoch(), command.getTimestamp())));
      }
    }
    for (KeyRange range : missingRanges) {
      incomingMoves.dropIncompleteImports(range);
      regions.addRegions(List.of(new Region(range, command.getTimestamp())));
    }
  }

  private void checkUnclaimed(KeyRange range) {
    outgoingMoves.checkNotMoving(range);
    if (!regions.findOverlapping(range).isEmpty()) {
      throw new CommandRejectedException(
          Rejection.Reason.CONFLICT, "the group holds a part of the missing range %s", range);
    }
  }

  /** Leaves no final watermark, because the group's history says nothing about these keys. */
  private void eraseOverlap(Region region, KeyRange staleRange) {
    KeyRange overlap = region.range().intersect(staleRange).orElseThrow();
    regions.removeRegion(region);
    for (KeyRange remainder : KeyRanges.of(region.range()).subtract(KeyRanges.of(overlap))) {
      regions.addRegions(List.of(new Region(remainder, region.epoch())));
    }
    watermarks.dropPredecessors(overlap);
    data.eraseRange(overlap);
  }
}

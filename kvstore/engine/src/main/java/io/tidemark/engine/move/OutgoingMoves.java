package io.tidemark.engine.move;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.UnavailableException;
import io.tidemark.engine.changelog.Changelog;
import io.tidemark.engine.error.CommandRejectedException;
import io.tidemark.engine.proto.BeginMove;
import io.tidemark.engine.proto.GroupSnapshot;
import io.tidemark.engine.proto.Handoff;
import io.tidemark.engine.proto.MovePage;
import io.tidemark.engine.proto.MovePosition;
import io.tidemark.engine.proto.OutgoingMove;
import io.tidemark.engine.proto.Rejection;
import io.tidemark.engine.proto.ReleaseRegion;
import io.tidemark.engine.region.Region;
import io.tidemark.engine.region.RegionTable;
import io.tidemark.engine.region.RestoreFences;
import io.tidemark.engine.storage.PreparedRead;
import io.tidemark.engine.watermark.WatermarkTracker;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * The source's side of moves.
 *
 * <p>A move is first <em>copying</em>: the region still serves, and the move can be aborted. Once
 * <em>released</em>, the region's data is immutable and the move can only be finished, which erases
 * that data. Any replica can produce the pages, so a new leader rolls a move forward.
 */
public final class OutgoingMoves {
  private final int group;
  private final RegionTable regions;
  private final RestoreFences fences;
  private final Changelog changelog;
  private final WatermarkTracker watermarks;
  private final RegionData data;
  private final NavigableMap<Long, OutgoingMove> movesBySequence = new TreeMap<>();
  private long nextSequence;
  private int maxTargetGroup;

  public OutgoingMoves(
      RegionTable regions,
      RestoreFences fences,
      Changelog changelog,
      WatermarkTracker watermarks,
      RegionData data,
      GroupSnapshot snapshot) {
    this.group = snapshot.getGroup();
    this.regions = regions;
    this.fences = fences;
    this.changelog = changelog;
    this.watermarks = watermarks;
    this.data = data;
    nextSequence = snapshot.getNextMoveSequence();
    maxTargetGroup = snapshot.getMaxTargetGroup();
    snapshot.getOutgoingMovesList().forEach(this::putMove);
  }

  /** Starts a move, or returns the one that already takes the key to the same target. */
  public OutgoingMove beginMove(BeginMove command) {
    if (command.getTargetGroup() == group) {
      throw new InvalidInputException("target_group " + group + " is the source group");
    }
    Key key = Key.of(command.getKey());
    for (OutgoingMove move : findOverlapping(KeyRange.ofKey(key))) {
      if (move.getTargetGroup() == command.getTargetGroup()) {
        return move;
      }
    }
    Region region = regions.getRegion(key);
    checkNotMoving(region.range());
    if (fences.isFenced(region.range()) || fences.getRollbacks().isFenced(region.range())) {
      throw new CommandRejectedException(
          Rejection.Reason.CONFLICT, "region %s is being restored", region.range());
    }
    nextSequence = Math.max(nextSequence, command.getMinSequence());
    if (command.getMinSequence() != 0) { // Earlier releases would not record it, and diverge.
      maxTargetGroup = Math.max(maxTargetGroup, command.getTargetGroup());
    }
    var move =
        OutgoingMove.newBuilder()
            .setSequence(nextSequence++)
            .setTargetGroup(command.getTargetGroup())
            .setRegion(regions.raiseEpoch(region).toMessage());
    return command.hasReleaseTs()
        ? releaseMove(move, command.getReleaseTs())
        : putMove(move.setPrecopyOffset(changelog.getOffsets().last()).build());
  }

  public OutgoingMove releaseRegion(ReleaseRegion command) {
    OutgoingMove move = movesBySequence.get(command.getSequence());
    if (move == null) {
      throw new CommandRejectedException(
          Rejection.Reason.CONFLICT, "move %d is not in progress", command.getSequence());
    }
    return move.hasHandoff() ? move : releaseMove(move.toBuilder(), command.getReleaseTs());
  }

  public void finishMove(long sequence) {
    OutgoingMove move = movesBySequence.get(sequence);
    if (move == null) {
      return;
    }
    if (!move.hasHandoff()) {
      throw new CommandRejectedException(
          Rejection.Reason.CONFLICT, "move %d has not been released", sequence);
    }
    movesBySequence.remove(sequence);
    data.eraseRange(getRange(move));
  }

  public void abortMove(long sequence) {
    OutgoingMove move = movesBySequence.get(sequence);
    if (move != null && move.hasHandoff()) {
      throw new CommandRejectedException(
          Rejection.Reason.CONFLICT, "move %d has been released", sequence);
    }
    movesBySequence.remove(sequence);
  }

  /**
   * Aborts the copying moves, whose targets may have pages from lost entries. A released region
   * that overlaps {@code staleRanges} or whose move is in {@code installedSequences} has been
   * installed already, and is held again instead.
   */
  void cancelMovesAfterLoss(
      KeyRanges staleRanges, List<Long> installedSequences, long minSequence) {
    for (OutgoingMove move : List.copyOf(movesBySequence.values())) {
      if (!move.hasHandoff()) {
        movesBySequence.remove(move.getSequence());
      } else if (staleRanges.overlaps(getRange(move))
          || installedSequences.contains(move.getSequence())) {
        movesBySequence.remove(move.getSequence());
        regions.addRegions(List.of(Region.fromMessage(move.getRegion())));
      }
    }
    nextSequence = Math.max(nextSequence + 1, minSequence);
  }

  public int getMaxTargetGroup() {
    return maxTargetGroup;
  }

  long getNextSequence() {
    return nextSequence;
  }

  /** Prepares to read the page at {@code start}, in the phase that {@code move} describes. */
  public PreparedRead<MovePage> preparePage(
      OutgoingMove move, MovePosition start, PageLimits limits) {
    OutgoingMove current = movesBySequence.get(move.getSequence());
    if (current == null || (move.hasHandoff() && !current.hasHandoff())) {
      throw new UnavailableException(
          "move %d of group %d is not in the requested phase".formatted(move.getSequence(), group));
    }
    var page =
        MovePage.newBuilder()
            .setSourceGroup(group)
            .setSequence(move.getSequence())
            .setFirstActiveSequence(getFirstActiveSequence())
            .setRegion(move.getRegion())
            .setReadOffset(changelog.getOffsets().last())
            .setStart(start);
    return data.prepareExport(move, new MovePageBuilder(page, limits));
  }

  public List<OutgoingMove> findOverlapping(KeyRange range) {
    return movesBySequence.values().stream()
        .filter(move -> getRange(move).overlaps(range))
        .toList();
  }

  /** Returns the sequence below which every move has been finished or aborted. */
  public long getFirstActiveSequence() {
    return movesBySequence.isEmpty() ? nextSequence : movesBySequence.firstKey();
  }

  public KeyRanges getMovingRanges() {
    return new KeyRanges(movesBySequence.values().stream().map(OutgoingMoves::getRange).toList());
  }

  /** Rejects the command if a part of {@code range} is moving. */
  public void checkNotMoving(KeyRange range) {
    if (!findOverlapping(range).isEmpty()) {
      throw new CommandRejectedException(Rejection.Reason.CONFLICT, "range %s is moving", range);
    }
  }

  /** Returns the changelog offsets from which moves have yet to copy recent writes. */
  public LongStream streamHeldOffsets() {
    return movesBySequence.values().stream()
        .filter(OutgoingMove::hasPrecopyOffset)
        .mapToLong(OutgoingMove::getPrecopyOffset);
  }

  public void saveState(GroupSnapshot.Builder snapshot) {
    snapshot
        .setNextMoveSequence(nextSequence)
        .setMaxTargetGroup(maxTargetGroup)
        .addAllOutgoingMoves(movesBySequence.values());
  }

  private OutgoingMove releaseMove(OutgoingMove.Builder move, long releaseTs) {
    Region region = Region.fromMessage(move.getRegion());
    Handoff.Builder handoff =
        watermarks.releaseRegion(region, releaseTs).toBuilder()
            .addAllRestoredRanges(fences.exportRestoredRanges(region.range()));
    fences.getRoles().exportState(region.range()).ifPresent(handoff::setRoles);
    return putMove(move.setHandoff(handoff).build());
  }

  private OutgoingMove putMove(OutgoingMove move) {
    movesBySequence.put(move.getSequence(), move);
    return move;
  }

  private static KeyRange getRange(OutgoingMove move) {
    return KeyRange.fromMessage(move.getRegion().getRange());
  }
}

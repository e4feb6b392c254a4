package io.tidemark.engine.admin;

import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Limits;
import io.tidemark.engine.error.CommandRejectedException;
import io.tidemark.engine.move.OutgoingMoves;
import io.tidemark.engine.proto.MergeRegions;
import io.tidemark.engine.proto.Rejection;
import io.tidemark.engine.proto.SplitRegions;
import io.tidemark.engine.region.Region;
import io.tidemark.engine.region.RegionTable;
import java.util.List;

/** Splits and merges regions. Data, locks and predecessors are kept by key, so none is touched. */
public final class RegionEditor {
  private final RegionTable regions;
  private final OutgoingMoves moves;

  public RegionEditor(RegionTable regions, OutgoingMoves moves) {
    this.regions = regions;
    this.moves = moves;
  }

  public void splitRegions(SplitRegions command) {
    List<Key> splitKeys =
        command.getSplitKeysList().stream()
            .map(Key::of)
            .distinct()
            .filter(key -> !regions.getRegion(key).range().startKey().equals(key))
            .toList();
    for (Key key : splitKeys) {
      Limits.checkKeySize(key.size());
      moves.checkNotMoving(regions.getRegion(key).range());
    }
    for (Key key : splitKeys) {
      Region parent = regions.getRegion(key);
      regions.removeRegion(parent);
      regions.addRegions(
          List.of(
              new Region(new KeyRange(parent.range().startKey(), key), parent.epoch() + 1),
              new Region(new KeyRange(key, parent.range().endKey()), parent.epoch() + 1)));
    }
  }

  public void mergeRegions(MergeRegions command) {
    Key boundaryKey = Key.of(command.getBoundaryKey());
    Limits.checkKeySize(boundaryKey.size());
    Region right = regions.getRegion(boundaryKey);
    if (!right.range().startKey().equals(boundaryKey)) {
      return;
    }
    Region left = regions.findRegionEndingAt(boundaryKey);
    if (left == null) {
      throw new CommandRejectedException(
          Rejection.Reason.WRONG_GROUP, "the group holds no region that ends at '%s'", boundaryKey);
    }
    var range = new KeyRange(left.range().startKey(), right.range().endKey());
    moves.checkNotMoving(range);
    regions.removeRegion(left);
    regions.removeRegion(right);
    regions.addRegions(List.of(new Region(range, Math.max(left.epoch(), right.epoch()) + 1)));
  }
}

package io.tidemark.engine.region;

import io.tidemark.api.KeyRange;
import io.tidemark.engine.proto.RegionState;

/**
 * A key range that moves between groups as a unit.
 *
 * @param epoch for any one key, it rises with each split, merge and attempt to move
 */
public record Region(KeyRange range, long epoch) {
  public static Region fromMessage(RegionState message) {
    return new Region(KeyRange.fromMessage(message.getRange()), message.getEpoch());
  }

  public RegionState toMessage() {
    return RegionState.newBuilder().setRange(range.toMessage()).setEpoch(epoch).build();
  }
}

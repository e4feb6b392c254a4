package io.tidemark.engine.watermark;

import io.tidemark.api.Key;
import io.tidemark.engine.mvcc.GroupTimestamps;
import io.tidemark.engine.proto.FloorRequest;
import io.tidemark.engine.proto.FloorResponse;
import io.tidemark.engine.region.RegionTable;
import io.tidemark.engine.transaction.Lock;
import io.tidemark.engine.transaction.LockTable;
import io.tidemark.engine.transaction.OutcomeStore;

/**
 * Answers a {@link FloorRequest} from memory.
 *
 * <p>The closed timestamp is a floor in every state of a primary but two. An absent primary would
 * be locked above it, a primary that allows a later commit commits above it, and one that is rolled
 * back never commits. The exceptions are a commit and any other locked primary.
 */
public record FloorReader(
    GroupTimestamps timestamps,
    RegionTable regions,
    LockTable locks,
    OutcomeStore outcomes,
    WatermarkTracker watermarks,
    LineageTracker lineage) {
  public FloorResponse readFloors(FloorRequest request) {
    long closedTs = timestamps.getClosedTs();
    var response =
        FloorResponse.newBuilder()
            .setClosedTs(closedTs)
            .setGcTs(timestamps.getGcTs())
            .setLastReleaseTs(watermarks.getLastReleaseTs());
    for (OutcomeStore.Pin pin : outcomes.findPinsBetween(request.getLowestFloorTs(), closedTs)) {
      if (pin.startTs() <= request.getMaxStartTs()) {
        response
            .addExceptionsBuilder()
            .setStartTs(pin.startTs())
            .setFloorTs(pin.commitTs() - 1)
            .setIsCommitted(true);
      }
    }
    if (response.getExceptionsCount() > 0 && lineage.getLineage().isTracked()) {
      response.setPosition(lineage.getPosition());
    }
    for (Lock primary : locks.findExactPrimaries(request.getMaxStartTs())) {
      response
          .addExceptionsBuilder()
          .setStartTs(primary.startTs())
          .setFloorTs(primary.minCommitTs() - 1);
    }
    for (int index = 0; index < request.getPrimaryKeysCount(); index++) {
      if (!regions.holdsKey(Key.of(request.getPrimaryKeys(index)))) {
        response.addUnheldKeyIndexes(index);
      }
    }
    return response.build();
  }
}

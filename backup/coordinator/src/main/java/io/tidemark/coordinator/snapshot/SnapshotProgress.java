package io.tidemark.coordinator.snapshot;

import io.tidemark.api.KeyRange;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The state of an incomplete base snapshot. Counts are approximate while regions split and merge.
 *
 * @param pendingRanges the first uncovered range of each group that has one
 * @param error why the owner cannot list the files or write the manifest, or null
 */
public record SnapshotProgress(
    long completedRegionCount,
    long regionCount,
    long storedBytes,
    List<PendingRange> pendingRanges,
    @Nullable String error) {
  static final SnapshotProgress NONE = new SnapshotProgress(0, 0, 0, List.of(), null);

  /**
   * A range that {@code node} has been asked to scan, and why its last attempt failed, if it did.
   */
  public record PendingRange(KeyRange range, String node, Optional<String> error) {}

  SnapshotProgress withStoredBytes(long newStoredBytes) {
    return new SnapshotProgress(
        completedRegionCount, regionCount, newStoredBytes, pendingRanges, error);
  }

  SnapshotProgress withError(@Nullable String newError) {
    return new SnapshotProgress(
        completedRegionCount, regionCount, storedBytes, pendingRanges, newError);
  }
}

package io.tidemark.api.feed;

import io.tidemark.api.GroupId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.UnavailableException;

/** Reads the state of a node's regions at a past time, for a base snapshot. Thread-safe. */
public interface SnapshotSource {
  /**
   * Scans, in key order and up to about {@code maxBytes}, the parts of {@code ranges} that the
   * group holds and whose watermark is at least {@code snapshotTs}. Ownership, watermarks and data
   * are read at one applied position. The page covers nothing only if no part of {@code ranges}
   * qualifies.
   *
   * @throws HistoryUnavailableException if versions at {@code snapshotTs} may have been collected
   * @throws UnavailableException if the node has no usable replica of the group
   */
  SnapshotPage scanSnapshot(GroupId group, KeyRanges ranges, long snapshotTs, int maxBytes);
}

package io.tidemark.restore.driver;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.StateChecksum;
import io.tidemark.restore.scan.ScanTotals;
import java.util.Optional;

/**
 * A completed restore or dry run.
 *
 * @param checksum equals the source cluster's checksum of the ranges at {@code restoredTs}
 * @param totals the versions that were replayed
 * @param child the incarnation that continues the backup, if any
 */
public record RestoreResult(
    IncarnationId incarnation,
    long restoredTs,
    StateChecksum checksum,
    ScanTotals totals,
    Optional<IncarnationId> child) {
  public RestoreResult(
      IncarnationId incarnation, long restoredTs, StateChecksum checksum, ScanTotals totals) {
    this(incarnation, restoredTs, checksum, totals, Optional.empty());
  }
}

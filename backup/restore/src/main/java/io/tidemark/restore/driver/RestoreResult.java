package io.tidemark.restore.driver;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.StateChecksum;
import io.tidemark.restore.scan.ScanTotals;

/**
 * A completed restore or dry run.
 *
 * @param checksum equals the source cluster's checksum of the ranges at {@code restoredTs}
 * @param totals the versions that were replayed
 */
public record RestoreResult(
    IncarnationId incarnation, long restoredTs, StateChecksum checksum, ScanTotals totals) {}

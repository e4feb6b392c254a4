package io.tidemark.restore.rollback;

import io.tidemark.api.StateChecksum;

/**
 * The difference between live ranges and a backup's state.
 *
 * @param checksum of the ranges after the rollback
 * @param logicalBytes the size of the written keys and values
 */
public record RollbackSummary(
    long putCount, long deleteCount, long logicalBytes, StateChecksum checksum) {}

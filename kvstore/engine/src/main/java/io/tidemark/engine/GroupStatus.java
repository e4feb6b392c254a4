package io.tidemark.engine;

import io.tidemark.api.feed.OffsetRange;
import io.tidemark.engine.transaction.LockUsage;

/**
 * A summary of one replica at one applied position.
 *
 * @param isInitialized whether the group has received its initial regions
 * @param changelogOffsets from the truncation point to the end
 */
public record GroupStatus(
    boolean isInitialized,
    long closedTs,
    long retentionTs,
    long gcTs,
    OffsetRange changelogOffsets,
    int regionCount,
    int lockCount,
    LockUsage lockUsage) {}

package io.tidemark.api.store;

import java.time.Instant;

/**
 * Identifies one rejoin of a replica to a group without a leader, which can lose committed changes.
 *
 * @param sequence differs between any two rejoins
 * @param time by a clock within 30 seconds of the store's timestamps
 */
public record RejoinVersion(long sequence, Instant time) {}

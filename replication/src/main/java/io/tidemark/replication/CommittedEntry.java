package io.tidemark.replication;

import com.google.protobuf.ByteString;

/**
 * A log entry that a majority of the group has stored.
 *
 * @param index increases with every entry, with gaps for Raft's own entries
 * @param isProposedLocally whether a caller of {@link Replica#proposeEntry} in this process awaits
 *     the result. It must not affect the state; it only allows skipping an unused result.
 */
public record CommittedEntry(long index, ByteString data, boolean isProposedLocally) {}

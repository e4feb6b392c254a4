package io.tidemark.replication;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.Optional;

/**
 * A log entry that a majority of the group has stored.
 *
 * @param index increases with every entry, with gaps for Raft's own entries
 * @param attachmentFile a synced file with the bytes that {@link
 *     ReplicatedStateMachine#locateAttachment} found, if the entry is large, or the file of {@link
 *     Replica#proposeFileEntry}. It is read-only and is deleted later: link it.
 */
public record CommittedEntry(long index, ByteString data, Optional<Path> attachmentFile) {}

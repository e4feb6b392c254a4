package io.tidemark.replication;

import com.google.protobuf.ByteString;
import io.tidemark.replication.log.AttachmentFiles;
import io.tidemark.replication.snapshot.EmbeddedChecksums;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The deterministic state that a Raft group replicates.
 *
 * <p>A state machine starts empty, and needs to make nothing durable except snapshots. Recovery
 * calls {@link #loadSnapshot} if a snapshot exists, then applies every later entry again.
 *
 * <p>The methods are called one at a time, on the replica's apply thread. An exception from {@link
 * #applyEntry} or {@link #loadSnapshot} stops the replica, so a rejected command must be a result.
 *
 * @param <R> the result of applying one entry
 */
public interface ReplicatedStateMachine<R> extends EmbeddedChecksums {
  /** Applies a committed entry. On the proposer, the result completes the proposal's future. */
  R applyEntry(CommittedEntry entry);

  /**
   * Finds the part of an entry's {@code data} that {@link #applyEntry} needs as a file. It is a
   * pure function, which any thread may call.
   */
  default Optional<AttachmentFiles.Extent> locateAttachment(ByteString data) {
    return Optional.empty();
  }

  /**
   * Does as much of the work of {@link #startSnapshot} as is possible while entries are still being
   * applied. Unlike the other methods it runs on a background thread, concurrently with them.
   */
  default void prepareSnapshot() {}

  /**
   * Saves the current state into {@code directory}, which is empty and on the file system of the
   * host's directory, so hard links work. Subdirectories are allowed.
   *
   * <p>The state must be captured before this method returns. The returned task writes the rest, on
   * a background thread. The caller syncs the files, except those with other hard links, which must
   * be durable already. No file may change afterward.
   */
  Runnable startSnapshot(Path directory) throws IOException;

  /**
   * Replaces the whole state with the snapshot in {@code directory}. A lagging follower receives
   * this call at any time. The directory is read-only and is deleted later: link or copy its files.
   */
  void loadSnapshot(Path directory) throws IOException;
}

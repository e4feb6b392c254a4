package io.tidemark.simulation.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointCodec;
import io.tidemark.archive.checkpoint.Owner;
import io.tidemark.archive.storage.StoredObject;
import io.tidemark.archive.storage.WriteResult;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BiConsumer;

/** The checkpoint object and the object names in one of the locations that a URL can lead to. */
final class StorageLocation {
  private final Set<String> objectNames = new HashSet<>();
  private final BiConsumer<Checkpoint, Owner> writeListener;
  private byte[] checkpointContent;

  /** {@code writeListener} receives each accepted version of the checkpoint, and its writer. */
  StorageLocation(Checkpoint checkpoint, BiConsumer<Checkpoint, Owner> writeListener) {
    this.writeListener = writeListener;
    checkpointContent = CheckpointCodec.encodeCheckpoint(checkpoint);
  }

  void addObject(String relativeName) {
    objectNames.add(relativeName);
  }

  boolean containsObject(String relativeName) {
    return objectNames.contains(relativeName);
  }

  /** Returns the checkpoint object. As in S3, equal contents have equal ETags. */
  StoredObject readCheckpointObject() {
    return new StoredObject(checkpointContent, new String(checkpointContent, UTF_8));
  }

  WriteResult replaceCheckpointObject(byte[] content, String expectedEtag, Owner writer) {
    if (!readCheckpointObject().etag().equals(expectedEtag)) {
      return new WriteResult.Rejected();
    }
    writeListener.accept(CheckpointCodec.decodeCheckpoint("checkpoint.json", content), writer);
    checkpointContent = content;
    return new WriteResult.Accepted(readCheckpointObject().etag());
  }
}

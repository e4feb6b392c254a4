package io.tidemark.simulation.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointCodec;
import io.tidemark.archive.checkpoint.Owner;
import io.tidemark.archive.proto.SegmentFooter;
import io.tidemark.storage.StoredObject;
import io.tidemark.storage.WriteResult;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** The checkpoint object and the object names in one of the locations that a URL can lead to. */
final class StorageLocation {
  private final Map<String, SegmentFooter> footersByName = new TreeMap<>();
  private final BiConsumer<Checkpoint, Owner> writeListener;
  private byte[] checkpointContent;

  /** {@code writeListener} receives each accepted version of the checkpoint, and its writer. */
  StorageLocation(Checkpoint checkpoint, BiConsumer<Checkpoint, Owner> writeListener) {
    this.writeListener = writeListener;
    checkpointContent = CheckpointCodec.encodeCheckpoint(checkpoint);
  }

  void addObject(String relativeName, SegmentFooter footer) {
    footersByName.put(relativeName, footer);
  }

  List<SegmentFooter> listFooters() {
    return List.copyOf(footersByName.values());
  }

  boolean containsObject(String relativeName) {
    return footersByName.containsKey(relativeName);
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

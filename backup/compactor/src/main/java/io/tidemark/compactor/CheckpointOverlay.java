package io.tidemark.compactor;

import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointCodec;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectSummary;
import io.tidemark.storage.ReadOnlyObjectStore;
import io.tidemark.storage.StoredObject;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A view of {@code store} in which the incarnation {@code layout} has {@code checkpoint}.
 *
 * @param logEndPosition listings omit the incarnation's segments from this name on
 */
record CheckpointOverlay(
    ObjectStore store, BackupLayout layout, Checkpoint checkpoint, Optional<String> logEndPosition)
    implements ReadOnlyObjectStore {
  @Override
  public String getUrl() {
    return store.getUrl();
  }

  @Override
  public Optional<StoredObject> getObject(String name) {
    return name.equals(layout.getCheckpointName())
        ? Optional.of(
            new StoredObject(CheckpointCodec.encodeCheckpoint(checkpoint), /* etag= */ ""))
        : store.getObject(name);
  }

  @Override
  public Optional<byte[]> getRange(String name, long offset, int length) {
    return store.getRange(name, offset, length);
  }

  @Override
  public boolean containsObject(String name) {
    return name.equals(layout.getCheckpointName()) || store.containsObject(name);
  }

  @Override
  public Stream<ObjectSummary> listObjects(String directory, String startAfter) {
    Stream<ObjectSummary> objects = store.listObjects(directory, startAfter);
    return logEndPosition.isPresent() && directory.startsWith(layout.getLogDirectory())
        ? objects.takeWhile(object -> object.name().compareTo(logEndPosition.get()) < 0)
        : objects;
  }

  @Override
  public List<String> listDirectories(String directory) {
    return store.listDirectories(directory);
  }
}

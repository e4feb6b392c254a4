package io.tidemark.archive.keys;

import com.google.common.collect.Sets;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.checkpoint.Publication;
import io.tidemark.archive.encryption.KeyId;
import io.tidemark.archive.encryption.Keyset;
import io.tidemark.archive.encryption.KeysetException;
import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.archive.format.LogObjects;
import io.tidemark.archive.format.ObjectKeys;
import io.tidemark.archive.proto.Window;
import io.tidemark.archive.window.StoredWindow;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectSummary;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds the keys that an incarnation's newest objects use. A restore needs those keys already, so
 * permitting them cannot make the backup unrestorable.
 */
record KeysInUse(ObjectStore store, BackupLayout layout) {
  private static final int SAMPLE_SIZE = 16;

  /**
   * Returns the keys of {@code keyset} that decrypt the newest objects, or empty if the incarnation
   * has no objects.
   *
   * @throws KeysetException if {@code keyset} cannot decrypt the newest snapshot
   */
  Optional<Set<KeyId>> findKeyIds(Keyset keyset) {
    Checkpoint checkpoint = new CheckpointStore(store, layout).readCheckpoint();
    Optional<Window> window = StoredWindow.readWindow(store, layout).map(StoredWindow::window);
    Optional<ObjectSummary> snapshot =
        window
            .map(found -> found.getSnapshotsList().getLast().getManifestName())
            .or(
                () ->
                    checkpoint
                        .publication()
                        .map(Publication::snapshot)
                        .map(name -> layout.getRootDirectory() + name))
            .map(name -> readManifest(name, keyset));
    List<ObjectSummary> objects = listNewestSegments(checkpoint);
    if (objects.isEmpty()) {
      objects =
          window
              .filter(found -> found.getCompactedLogsCount() > 0)
              .map(found -> found.getCompactedLogsList().getLast().getManifestName())
              .map(name -> readManifest(name, keyset))
              .or(() -> snapshot)
              .stream()
              .toList();
    }
    Set<KeyId> keyIds = new TreeSet<>();
    objects.forEach(object -> keyIds.addAll(readKeyIds(object, keyset)));
    return objects.isEmpty() ? Optional.empty() : Optional.of(keyIds);
  }

  private List<ObjectSummary> listNewestSegments(Checkpoint checkpoint) {
    String position = layout.getLogPosition(Timestamps.toInstant(checkpoint.getBaselineTs()));
    return store
        .listObjects(layout.getLogDirectory(), position)
        .filter(object -> BackupLayout.isSegmentName(object.name()))
        .limit(SAMPLE_SIZE)
        .toList();
  }

  private ObjectSummary readManifest(String name, Keyset keyset) {
    long sizeBytes = BlockFileReader.download(store, name, keyset).getMetadata().sizeBytes();
    return new ObjectSummary(name, sizeBytes, Instant.EPOCH);
  }

  /** Decrypts the footers, because two keysets can give one ID to different keys. */
  private Set<KeyId> readKeyIds(ObjectSummary object, Keyset keyset) {
    try {
      var _ = LogObjects.openSegments(store, object.name(), object.sizeBytes(), keyset);
    } catch (KeysetException _) {
      return Set.of();
    }
    Set<KeyId> keyIds =
        Sets.intersection(ObjectKeys.readPrefixes(store, object).keyIds(), keyset.listKeyIds());
    // Release 0.4.0 accepts a key of Tink's type RAW, which no ciphertext names.
    return keyIds.isEmpty() && !keyset.hasPrimaryKeyPrefix()
        ? Set.of(keyset.getPrimaryKeyId())
        : keyIds;
  }
}

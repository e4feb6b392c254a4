package io.tidemark.archive.keys;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.encryption.KeyId;
import io.tidemark.archive.encryption.Keyset;
import io.tidemark.archive.encryption.KeysetException;
import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.format.LogObjects;
import io.tidemark.archive.format.ObjectKeys;
import io.tidemark.archive.proto.KeyRecord;
import io.tidemark.archive.proto.RecordedKey;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectSummary;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * The stored objects of an incarnation and of its ancestors, which a restore reads with the same
 * keyset.
 */
record EncryptedObjects(ObjectStore store, BackupLayout layout) {
  private static final int PARALLEL_READS = 64;

  /** Counts the objects that name each key, and those that name none. */
  KeyCounts countObjects(KeyRecord record) {
    SortedMap<KeyId, Long> counts = new TreeMap<>();
    long unattributedCount = 0;
    for (Iterator<ObjectKeys.Prefixes> objects =
            mapObjects(object -> ObjectKeys.readPrefixes(store, object)).iterator();
        objects.hasNext(); ) {
      ObjectKeys.Prefixes prefixes = objects.next();
      if (prefixes.hasRawFrame()) {
        unattributedCount++;
      }
      prefixes.keyIds().forEach(keyId -> counts.merge(keyId, 1L, Long::sum));
    }
    if (unattributedCount > 0) {
      // The random ID that a RAW frame seems to name does not repeat.
      Set<KeyId> recordedIds =
          Set.copyOf(Lists.transform(record.getKeysList(), KeyRecordStore::getKeyId));
      int idCount = counts.size();
      counts.entrySet().removeIf(key -> key.getValue() == 1 && !recordedIds.contains(key.getKey()));
      unattributedCount += idCount - counts.size();
      for (RecordedKey key : record.getKeysList()) {
        if (isRawKey(key)) {
          counts.merge(KeyRecordStore.getKeyId(key), unattributedCount, Long::sum);
        }
      }
    }
    return new KeyCounts(counts, unattributedCount);
  }

  private static boolean isRawKey(RecordedKey key) {
    return !KeyId.findInCiphertext(key.getCheckValue().toByteArray())
        .equals(Optional.of(KeyRecordStore.getKeyId(key)));
  }

  /** Lists the IDs of the keys that objects need and {@code keyset} lacks, and "RAW" for others. */
  Set<String> listMissingKeys(Keyset keyset) {
    Set<KeyId> keyIds = keyset.listKeyIds();
    return mapObjects(
            object -> {
              ObjectKeys.Prefixes prefixes = ObjectKeys.readPrefixes(store, object);
              boolean isNamed = !prefixes.hasRawFrame() && keyIds.containsAll(prefixes.keyIds());
              if (isNamed || isDecryptable(object, keyset)) {
                return Stream.<String>empty();
              }
              return prefixes.hasRawFrame()
                  ? Stream.of("RAW")
                  : Sets.difference(prefixes.keyIds(), keyIds).stream().map(KeyId::toString);
            })
        .flatMap(Function.identity())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Decrypts the frames that {@link ObjectKeys} reads. A deleted object needs no key. */
  private boolean isDecryptable(ObjectSummary object, Keyset keyset) {
    try {
      for (BlockFileReader file :
          LogObjects.openSegments(store, object.name(), object.sizeBytes(), keyset)) {
        if (file.getFooter().getBlocksCount() > 0) {
          var _ = file.readBlocks(0, 1).next();
        }
      }
      return true;
    } catch (KeysetException _) {
      return false;
    } catch (DamagedObjectException e) {
      if (store.containsObject(object.name())) {
        throw e;
      }
      return true;
    }
  }

  private <T> Stream<T> mapObjects(Function<ObjectSummary, T> read) {
    return listDataDirectories().stream()
        .flatMap(store::listObjects)
        .filter(object -> isBlockFileName(object.name()))
        .gather(Gatherers.mapConcurrent(PARALLEL_READS, read));
  }

  private Set<String> listDataDirectories() {
    Set<String> directories = new LinkedHashSet<>();
    Optional<BackupLayout> next = Optional.of(layout);
    // A copy may lack an ancestor that its descendant no longer reads.
    while (next.isPresent() && directories.add(next.get().getLogDirectory())) {
      BackupLayout current = next.get();
      directories.add(current.getCompactedRootDirectory());
      directories.add(current.getSnapshotRootDirectory());
      next =
          Optional.of(current)
              .filter(_ -> store.containsObject(current.getCheckpointName()))
              .flatMap(_ -> new CheckpointStore(store, current).readCheckpoint().task().parent())
              .map(link -> new BackupLayout(layout.task(), link.incarnation()));
    }
    return directories;
  }

  private static boolean isBlockFileName(String name) {
    return name.matches(
        ".*(\\.(segment|snapshot|compacted|image|image-list)|/manifest(-[-\\p{XDigit}]+)?|/(parts|pages)/[-\\p{XDigit}]+|/replay-state(-[-\\p{XDigit}]+)?)");
  }
}

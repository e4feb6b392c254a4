package io.tidemark.compactor;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.KeyRanges;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.Inventory;
import io.tidemark.catalog.StoredDirectory;
import io.tidemark.storage.ObjectSummary;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Checks that storage still has the snapshot and the compacted logs from which the latest time
 * restores. A pass costs two listings, and reads only the manifest of a directory whose listing has
 * changed. Thread-safe.
 */
final class InventoryCheck {
  private record CheckedFiles(String manifestName, KeyRanges ranges) {}

  /** The digest of each directory's listing from before its last successful check. */
  private final Cache<CheckedFiles, HashCode> checkedDigests;

  InventoryCheck(Duration compactionInterval) {
    checkedDigests =
        CacheBuilder.newBuilder().expireAfterAccess(compactionInterval.multipliedBy(10)).build();
  }

  /** Throws {@link DamagedBackupException} if an object is missing or has another size. */
  Backup checkLatestTime(Backup backup) {
    return backup.readWithCurrentWindow(
        current -> {
          checkTime(current, current.getCheckpointTs(), KeyRanges.ALL);
          return current;
        });
  }

  private void checkTime(Backup backup, long timestamp, KeyRanges ranges) {
    SnapshotEntry snapshot = backup.findSnapshot(timestamp);
    String snapshotDirectory = StoredDirectory.getDirectoryName(snapshot.getManifestName());
    checkIfChanged(
        new CheckedFiles(snapshot.getManifestName(), ranges),
        computeDigests(backup.store().listObjects(snapshotDirectory), _ -> snapshotDirectory),
        () -> Inventory.checkSnapshot(backup, snapshot, ranges));
    if (backup.isInherited(snapshot)) {
      checkTime(
          backup.openParent(), backup.getParentLink().restoredTs(), backup.selectRanges(ranges));
    }
    checkLogs(
        backup,
        backup.window().getCompactedLogsList().stream()
            .filter(log -> log.getUntilTs() > snapshot.getSnapshotTs())
            .filter(log -> log.getAfterTs() < timestamp)
            .toList(),
        ranges);
  }

  private void checkLogs(Backup backup, List<CompactedLogEntry> logs, KeyRanges ranges) {
    if (logs.isEmpty()) {
      return;
    }
    // Starting there also skips the delete markers of expired logs.
    String firstDirectory =
        Collections.min(
            Lists.transform(logs, log -> StoredDirectory.getDirectoryName(log.getManifestName())));
    Map<String, HashCode> digests =
        computeDigests(
            backup.store().listObjects(backup.layout().getCompactedRootDirectory(), firstDirectory),
            StoredDirectory::getDirectoryName);
    for (CompactedLogEntry log : logs) {
      checkIfChanged(
          new CheckedFiles(log.getManifestName(), ranges),
          digests,
          () -> Inventory.checkLog(backup, log, ranges));
    }
  }

  private void checkIfChanged(CheckedFiles files, Map<String, HashCode> digests, Runnable check) {
    HashCode digest = digests.get(StoredDirectory.getDirectoryName(files.manifestName()));
    if (digest == null || !digest.equals(checkedDigests.getIfPresent(files))) {
      check.run();
      if (digest != null) {
        checkedDigests.put(files, digest);
      }
    }
  }

  /** Returns a digest of the names, sizes and modification times in each directory. */
  private static Map<String, HashCode> computeDigests(
      Stream<ObjectSummary> objects, UnaryOperator<String> getDirectory) {
    Map<String, Hasher> hashers = new HashMap<>();
    objects.forEach(
        object ->
            hashers
                .computeIfAbsent(
                    getDirectory.apply(object.name()), _ -> Hashing.sha256().newHasher())
                .putString(object.name(), UTF_8)
                .putLong(object.sizeBytes())
                .putLong(object.lastModified().toEpochMilli()));
    return ImmutableMap.copyOf(Maps.transformValues(hashers, Hasher::hash));
  }
}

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
import io.tidemark.restore.sort.SortResources;
import io.tidemark.restore.verify.BackupVerifier;
import io.tidemark.restore.verify.Shard;
import io.tidemark.restore.verify.VerificationRequest;
import io.tidemark.restore.verify.VerificationRequest.Depth;
import io.tidemark.storage.ObjectSummary;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Checks that storage still has the snapshot, the compacted logs and a parent's segments from which
 * the latest time restores. A pass costs a listing of each, and reads only the manifest of a
 * directory whose listing has changed. Thread-safe.
 */
final class InventoryCheck {
  private record CheckedFiles(String directory, long untilTs, KeyRanges ranges) {}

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
        new CheckedFiles(snapshotDirectory, snapshot.getSnapshotTs(), ranges),
        computeDigests(backup.store().listObjects(snapshotDirectory), _ -> snapshotDirectory),
        () -> Inventory.checkSnapshot(backup, snapshot, ranges));
    if (backup.isInherited(snapshot)) {
      Backup parent = backup.openParent();
      long restoredTs = backup.getParentLink().restoredTs();
      checkTime(parent, restoredTs, backup.selectRanges(ranges));
      checkSegments(parent, restoredTs, backup.selectRanges(ranges));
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
          new CheckedFiles(
              StoredDirectory.getDirectoryName(log.getManifestName()), log.getUntilTs(), ranges),
          digests,
          () -> Inventory.checkLog(backup, log, ranges));
    }
  }

  /** Compaction proves a task's own segments, but nothing compacts those of a lost cluster. */
  private void checkSegments(Backup parent, long restoredTs, KeyRanges ranges) {
    if (restoredTs <= parent.getCompactedTs()) {
      return;
    }
    List<CompactedLogEntry> logs = parent.window().getCompactedLogsList();
    String startAfter =
        logs.isEmpty() ? "" : parent.readReplayState(logs.getLast()).getLastSegment();
    String directory = parent.layout().getLogDirectory();
    var request =
        new VerificationRequest(
            OptionalLong.of(restoredTs),
            OptionalLong.of(restoredTs),
            ranges,
            Depth.STRUCTURE,
            Shard.ALL);
    checkIfChanged(
        new CheckedFiles(directory, restoredTs, ranges),
        computeDigests(parent.store().listObjects(directory, startAfter), _ -> directory),
        () -> new BackupVerifier(request, SortResources.forProcess()).verifyBackup(parent));
  }

  private void checkIfChanged(CheckedFiles files, Map<String, HashCode> digests, Runnable check) {
    HashCode digest = digests.get(files.directory());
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

package io.tidemark.compactor;

import io.tidemark.catalog.Backup;
import io.tidemark.catalog.Usage;
import io.tidemark.catalog.window.BackupWrites;
import io.tidemark.catalog.window.WindowTransitions;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Gatherers;

/**
 * Records the sizes that the {@link SnapshotPolicy} needs. They are absent from a new snapshot, and
 * from what release 0.4.0 has added to the window.
 */
final class WindowSizes {
  private static final int PARALLEL_MANIFEST_READS = 4;

  private WindowSizes() {}

  /** Records the absent sizes from the snapshot at {@code fromTs} on. Returns the new backup. */
  static Backup recordSizes(Backup backup, long fromTs) {
    return backup.readWithCurrentWindow(
        current -> {
          Map<String, Long> sizes = readAbsentSizes(current, fromTs);
          return sizes.isEmpty()
              ? current
              : BackupWrites.updateWindow(
                  current, window -> WindowTransitions.recordSizes(window, sizes));
        });
  }

  private static Map<String, Long> readAbsentSizes(Backup backup, long fromTs) {
    Map<String, Long> sizes = new HashMap<>();
    backup.window().getSnapshotsList().stream()
        .filter(snapshot -> !snapshot.hasSizeBytes() && snapshot.getSnapshotTs() >= fromTs)
        .forEach(
            snapshot ->
                sizes.put(
                    snapshot.getManifestName(),
                    backup.readSnapshotManifest(snapshot).sumStoredBytes()));
    backup.window().getCompactedLogsList().stream()
        .filter(log -> !log.hasSizeBytes() && log.getUntilTs() > fromTs)
        .gather(
            Gatherers.mapConcurrent(
                PARALLEL_MANIFEST_READS,
                log ->
                    Map.entry(
                        log.getManifestName(),
                        Usage.sumStoredBytes(backup.readCompactedManifest(log).getFilesList()))))
        .forEach(size -> sizes.put(size.getKey(), size.getValue()));
    return sizes;
  }
}

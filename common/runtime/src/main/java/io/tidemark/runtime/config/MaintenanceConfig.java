package io.tidemark.runtime.config;

import io.tidemark.runtime.text.InputChecks;
import java.time.Duration;
import java.util.List;

/**
 * The {@code [maintenance]} section, which the compactor reads.
 *
 * @param compactionInterval how often segments are compacted, and the time that one compacted log
 *     normally covers
 * @param snapshotInterval the most time between two snapshots; a shorter task retention overrides
 *     it
 * @param gracePeriod how long an object stays after the window has stopped naming it. It should
 *     exceed the duration of a restore, which otherwise has to start over.
 * @param storageUrls where the compactor extends the Object Lock of this cluster's backups, besides
 *     the URLs that it has seen in tasks
 * @param snapshotImages whether the compactor builds images of the newest snapshot
 */
public record MaintenanceConfig(
    Duration compactionInterval,
    Duration snapshotInterval,
    Duration gracePeriod,
    List<String> storageUrls,
    boolean snapshotImages) {
  public MaintenanceConfig {
    InputChecks.checkPositive("compaction_interval", compactionInterval);
    InputChecks.checkPositive("snapshot_interval", snapshotInterval);
    storageUrls = List.copyOf(storageUrls);
  }

  public MaintenanceConfig(
      Duration compactionInterval, Duration snapshotInterval, Duration gracePeriod) {
    this(compactionInterval, snapshotInterval, gracePeriod, List.of(), /* snapshotImages= */ false);
  }

  /** Returns the defaults, for a command that runs without a cluster. */
  public static MaintenanceConfig loadDefaults() {
    return ClusterConfig.create("defaults", List.of(), List.of(), List.of()).maintenance();
  }

  public MaintenanceConfig withGracePeriod(Duration newGracePeriod) {
    return new MaintenanceConfig(
        compactionInterval, snapshotInterval, newGracePeriod, storageUrls, snapshotImages);
  }
}

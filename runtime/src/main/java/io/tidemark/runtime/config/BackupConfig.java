package io.tidemark.runtime.config;

import io.tidemark.runtime.InputChecks;

/**
 * The {@code [backup]} section.
 *
 * @param deltaReports whether a flush report lists only the regions that changed. If false, every
 *     report and footer lists every region and can be read alone, which helps debugging, but their
 *     cost then follows the region count. See journal/agent-flush-path.md.
 * @param staggeredFlushes whether each node flushes at its own phase of the interval. It spreads
 *     the PUTs evenly; it is off because aligned flushes have a lower median lag. Turn it on if
 *     storage is slow to absorb one PUT from every node at once. See journal/agent-flush-path.md.
 * @param hedgedUploads whether an unusually slow segment PUT is sent a second time in parallel
 * @param snapshotBytesPerSecond the rate at which one node scans keys and values for base snapshots
 */
public record BackupConfig(
    boolean deltaReports,
    boolean staggeredFlushes,
    boolean hedgedUploads,
    long snapshotBytesPerSecond) {
  public BackupConfig {
    InputChecks.checkPositive("snapshot_bytes_per_second", snapshotBytesPerSecond);
  }
}

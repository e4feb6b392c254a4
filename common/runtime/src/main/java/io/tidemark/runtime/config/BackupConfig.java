package io.tidemark.runtime.config;

import io.tidemark.runtime.text.InputChecks;

/**
 * The {@code [backup]} section.
 *
 * @param deltaReports whether a flush report lists only the regions that changed. If false, every
 *     report and footer lists every region and can be read alone, which helps debugging, but their
 *     cost then follows the region count. See journal/agent-flush-path.md.
 * @param combinedUploads whether nodes relay their segments to an uploader, which stores those of
 *     up to 32 nodes with one PUT. If false, each node sends one PUT per flush, and no segment
 *     crosses the network twice; that suits long flush intervals. See journal/combined-uploads.md.
 * @param staggeredFlushes whether a node that does not combine its uploads flushes at its own phase
 *     of the interval. If false, all nodes flush together, which lowers the median lag, but the
 *     burst of PUTs raises the p99 of a large cluster. See journal/early-flush.md.
 * @param hedgedUploads whether an unusually slow segment PUT is sent a second time in parallel
 * @param storedLocks whether a flush stores old open locks, so that its watermark can pass them. If
 *     false, the leader asks other groups for floors: the log is smaller, and the lag and the
 *     number of requests are higher. See journal/decision-log.md.
 * @param snapshotBytesPerSecond the rate at which one node scans keys and values for base snapshots
 */
public record BackupConfig(
    boolean deltaReports,
    boolean combinedUploads,
    boolean staggeredFlushes,
    boolean hedgedUploads,
    boolean storedLocks,
    long snapshotBytesPerSecond) {
  public BackupConfig {
    InputChecks.checkPositive("snapshot_bytes_per_second", snapshotBytesPerSecond);
  }
}

package io.tidemark.testkit.bench.retention;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Timestamps;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.runtime.text.Durations;
import io.tidemark.runtime.text.InputChecks;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Runs the compactor's schedule with its default settings for weeks of simulated time. The window,
 * the manifests, every decision and the deletes are real. The data files are virtual, and one empty
 * segment stands for those of each compaction interval.
 *
 * @param dataBytes the size of the live keys and values, which stays constant
 * @param snapshotBytesPerSecond the keys and values that all compactors together merge
 * @param checkBytesPerSecond the stored bytes that one compactor reads before it deletes a snapshot
 */
public record RetentionSimulation(
    long dataBytes,
    long writesPerSecond,
    double compressionRatio,
    Duration retention,
    Duration duration,
    long snapshotBytesPerSecond,
    long checkBytesPerSecond) {
  static final long WRITE_BYTES = 200;
  static final SortResources SORT_RESOURCES =
      new SortResources(SortResources.forProcess().temporaryDirectory(), 16 << 20, 1);

  /**
   * The outcome. Means and monthly figures cover the time after the first retention period, and a
   * month has 30 days. The requests exclude those for segments.
   *
   * @param simulated always true
   * @param maxLatestReadRatio the most that a restore of the latest time reads, in snapshots
   * @param maxReadRatio the same for any time
   * @param plannedReadRatio what the restore's own scan reads at the worst time of the final window
   * @param minWindowDays the shortest restorable window
   * @param verifyRequests the requests of a structural verification of the final window
   */
  public record Result(
      boolean simulated,
      long peakBytes,
      long meanBytes,
      long peakObjectCount,
      int peakSnapshotCount,
      double maxLatestReadRatio,
      double maxReadRatio,
      double plannedReadRatio,
      double minWindowDays,
      long writtenBytesPerMonth,
      long readBytesPerMonth,
      long writeRequestsPerMonth,
      long readRequestsPerMonth,
      long storageDollarsPerMonth,
      long requestDollarsPerMonth,
      long verifyRequests) {}

  public RetentionSimulation {
    InputChecks.checkPositive("retention", retention);
    if (dataBytes <= 0
        || writesPerSecond <= 0
        || snapshotBytesPerSecond <= 0
        || checkBytesPerSecond <= 0
        || !(compressionRatio >= 1)) {
      throw new InvalidInputException(
          "expected positive sizes and rates, and a compression ratio of at least 1: data=%d, rate=%d, snapshot rate=%d, check rate=%d, compression ratio=%s"
              .formatted(
                  dataBytes,
                  writesPerSecond,
                  snapshotBytesPerSecond,
                  checkBytesPerSecond,
                  compressionRatio));
    }
    if (duration.minus(retention).compareTo(Duration.ofDays(1)) < 0) {
      throw new InvalidInputException(
          "duration %s must exceed retention %s by at least a day"
              .formatted(Durations.formatDuration(duration), Durations.formatDuration(retention)));
    }
  }

  /** Runs the simulation. It fails if the final backup does not pass a structural verification. */
  public Result runSimulation(Consumer<String> progress) {
    return new SimulatedCompactor(this, progress).runUntilEnd();
  }

  long getSnapshotBytes() {
    return Math.round((double) dataBytes / compressionRatio);
  }

  /** Returns the stored size of the writes between two times. */
  long getLogBytes(long afterTs, long untilTs) {
    double seconds = Timestamps.toMillis(untilTs - afterTs) / 1000.0;
    return Math.round(seconds * (double) (writesPerSecond * WRITE_BYTES) / compressionRatio);
  }
}

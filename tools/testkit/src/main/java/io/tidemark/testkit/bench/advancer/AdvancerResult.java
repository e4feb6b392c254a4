package io.tidemark.testkit.bench.advancer;

import java.util.Locale;

/**
 * The figures of one run.
 *
 * @param regionReportsPerCpuSecond regions advanced, however encoded, over the owner's CPU time
 * @param cpuCores the owner's CPU time for each flush over the flush interval, all threads included
 * @param rebuildSeconds from the claim of a standby that has never been owner to its first publish
 * @param heapBytes the owner's heap after a full collection
 * @param publishMedianSeconds from the last report of a flush until storage shows its checkpoint
 * @param checkpointsExact whether every flush led to exactly the expected checkpoint, including
 *     flushes that omitted one region
 */
public record AdvancerResult(
    double regionReportsPerCpuSecond,
    double cpuCores,
    double rebuildSeconds,
    long heapBytes,
    double publishMedianSeconds,
    double publishMaxSeconds,
    double reportBytesPerSecond,
    boolean checkpointsExact,
    double loadAverage,
    long seed) {
  public String formatSummary() {
    return String.format(
        Locale.ROOT,
        """
        Region reports per CPU-second  %,.0f
        Owner CPU                      %.2f cores
        Owner heap                     %,d MiB
        Rebuild after failover         %.2f s
        Flush to stored checkpoint     median %.3f s, max %.3f s
        Report traffic                 %,.0f KiB/s
        Checkpoints exact              %s
        Load average %.1f, seed %d""",
        regionReportsPerCpuSecond,
        cpuCores,
        heapBytes >> 20,
        rebuildSeconds,
        publishMedianSeconds,
        publishMaxSeconds,
        reportBytesPerSecond / 1024,
        checkpointsExact,
        loadAverage,
        seed);
  }
}

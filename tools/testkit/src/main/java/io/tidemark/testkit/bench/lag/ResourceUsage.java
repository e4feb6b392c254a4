package io.tidemark.testkit.bench.lag;

import java.util.Map;
import java.util.stream.Collectors;

/**
 * What the measured period of a lag benchmark cost.
 *
 * @param cpuCores the mean CPU use of each process role, and of the benchmark's own process as
 *     "client"
 * @param logPutsPerSecond includes hedged and failed attempts
 * @param flushStageMeanSeconds the mean duration of each stage of a flush, over all nodes
 * @param loadAverage the machine's one-minute load average at the end of the period
 */
public record ResourceUsage(
    Map<String, Double> cpuCores,
    double logPutsPerSecond,
    double checkpointPutsPerSecond,
    double logPutsPerNodePerFlush,
    double logBytesPerNodePerFlush,
    Map<String, Double> flushStageMeanSeconds,
    double loadAverage) {

  /** Returns a few lines of text for a terminal. */
  public String formatSummary() {
    return """
        CPU cores: %s; load average %.1f
        Mean seconds per flush stage: %s
        PUTs/s: %.1f log, %.1f checkpoint
        Log per node and flush interval: %.2f PUTs, %.0f bytes\
        """
        .formatted(
            formatValues(cpuCores),
            loadAverage,
            formatValues(flushStageMeanSeconds),
            logPutsPerSecond,
            checkpointPutsPerSecond,
            logPutsPerNodePerFlush,
            logBytesPerNodePerFlush);
  }

  private static String formatValues(Map<String, Double> values) {
    return values.entrySet().stream()
        .map(entry -> "%s %.3f".formatted(entry.getKey(), entry.getValue()))
        .collect(Collectors.joining(", "));
  }
}

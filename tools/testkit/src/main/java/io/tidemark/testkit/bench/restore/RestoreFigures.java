package io.tidemark.testkit.bench.restore;

import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one measured restore.
 *
 * @param recordsPerCpuSecond over the command and every server of the target, with all replicas
 * @param cpuSeconds by role, until the target is idle again; the object store is not included
 * @param restoreExact whether the restore's checksum and a client's checksum of the target agree
 *     with each other and with the expected state; null if they agree and no state was expected
 */
public record RestoreFigures(
    double recordsPerCpuSecond,
    double recordsPerSecond,
    double logicalBytesPerSecond,
    @Nullable Boolean restoreExact,
    long recordCount,
    long keyCount,
    long objectCount,
    String checksum,
    double elapsedSeconds,
    Map<String, Double> stageSeconds,
    Map<String, Double> cpuSeconds) {

  public boolean hasMismatch() {
    return Objects.equals(restoreExact, false);
  }

  /** Returns these figures for a restore that was compared only with itself. */
  public RestoreFigures withoutExpectation() {
    return new RestoreFigures(
        recordsPerCpuSecond,
        recordsPerSecond,
        logicalBytesPerSecond,
        hasMismatch() ? restoreExact : null,
        recordCount,
        keyCount,
        objectCount,
        checksum,
        elapsedSeconds,
        stageSeconds,
        cpuSeconds);
  }

  public String formatSummary() {
    return """
        Restored %,d keys from %,d records in %,d objects in %.1f s: %s
        %,.0f records per CPU-second, %,.0f records/s, %,.0f logical MB/s
        Seconds by stage: %s
        CPU-seconds by role: %s\
        """
        .formatted(
            keyCount,
            recordCount,
            objectCount,
            elapsedSeconds,
            restoreExact == null
                ? "not checked without --expected-checksum"
                : restoreExact ? "exact" : "MISMATCH",
            recordsPerCpuSecond,
            recordsPerSecond,
            logicalBytesPerSecond / 1e6,
            formatSeconds(stageSeconds),
            formatSeconds(cpuSeconds));
  }

  private static String formatSeconds(Map<String, Double> seconds) {
    return seconds.entrySet().stream()
        .map(entry -> "%s %.1f".formatted(entry.getKey(), entry.getValue()))
        .collect(Collectors.joining(", "));
  }
}

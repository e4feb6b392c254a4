package io.tidemark.cli.backup;

import com.google.common.base.Stopwatch;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.Timestamps;
import io.tidemark.restore.read.RecoveryTarget;
import io.tidemark.restore.rollback.PendingRollback;
import io.tidemark.restore.rollback.RollbackSummary;
import io.tidemark.runtime.text.JsonTimestamp;

/** The result of {@code restore --add-prefix}. The checksum covers the keys with their prefix. */
record PrefixedRestore(
    String incarnation,
    @JsonTimestamp long restoredTs,
    String checksum,
    long keyCount,
    long logicalBytes,
    double elapsedSeconds,
    boolean dryRun) {

  static PrefixedRestore runRestore(RollbackRunner runner, RecoveryTarget target, boolean dryRun) {
    var stopwatch = Stopwatch.createStarted();
    if (dryRun) {
      return runner.readTarget(
          target,
          point ->
              createResult(
                  point.backup().layout().incarnation(),
                  point.timestamp(),
                  runner.previewRollback(point),
                  stopwatch,
                  dryRun));
    }
    PendingRollback rollback = runner.runRollback(target);
    return createResult(
        rollback.source(),
        rollback.restoredTs(),
        rollback.requireStaged().summary(),
        stopwatch,
        dryRun);
  }

  String formatText() {
    return "%s %,d keys at %s under the prefix in %.1f s.%nIncarnation: %s%nChecksum: %s"
        .formatted(
            dryRun ? "Would restore" : "Restored",
            keyCount,
            Timestamps.format(restoredTs),
            elapsedSeconds,
            incarnation,
            checksum);
  }

  private static PrefixedRestore createResult(
      IncarnationId source,
      long restoredTs,
      RollbackSummary summary,
      Stopwatch stopwatch,
      boolean dryRun) {
    return new PrefixedRestore(
        source.value(),
        restoredTs,
        summary.checksum().toString(),
        summary.putCount(),
        summary.logicalBytes(),
        stopwatch.elapsed().toMillis() / 1e3,
        dryRun);
  }
}

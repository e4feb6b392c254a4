package io.tidemark.coordinator.diagnosis;

import io.tidemark.api.Timestamps;
import io.tidemark.api.proto.TaskProgress;
import io.tidemark.registry.task.HistoryGap;
import io.tidemark.registry.task.TaskSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;

/** Adds to a task's progress what only a source with an adapter has. */
public final class SourceDiagnosis {
  private SourceDiagnosis() {}

  /** No shard's cursor is below the checkpoint, so each has at least its window less the lag. */
  public static TaskProgress addSourceState(
      TaskProgress progress,
      TaskSpec spec,
      Map<String, Duration> logWindows,
      Optional<HistoryGap> gap,
      Instant now) {
    TaskProgress.Builder result = progress.toBuilder();
    Duration lag =
        Duration.between(
            Timestamps.toInstant(
                progress.hasCheckpointTs() ? progress.getCheckpointTs() : spec.startTs()),
            now);
    logWindows.forEach(
        (shard, window) ->
            result
                .clearBacklog()
                .addSourceLogsBuilder()
                .setShard(shard)
                .setRemainingSeconds((double) Math.max(0, window.minus(lag).toSeconds())));
    gap.ifPresent(
        found ->
            result
                .getGapBuilder()
                .setFailedIncarnation(found.failedIncarnation())
                .setAfterTs(found.afterTs())
                .setReason(found.reason()));
    return result.build();
  }
}

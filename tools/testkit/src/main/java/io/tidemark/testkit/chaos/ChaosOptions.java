package io.tidemark.testkit.chaos;

import com.google.common.collect.ImmutableMap;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.testkit.fault.FaultKind;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * The parameters of a fault run.
 *
 * @param directory receives the cluster, its logs and the recording
 * @param duration the time after which no further round of faults starts
 * @param seed decides the faults and the workload, but not the scheduling of the processes
 */
public record ChaosOptions(
    Path directory,
    ClusterOptions cluster,
    int writesPerSecond,
    int churnPerMinute,
    List<FaultKind> faultKinds,
    boolean encrypted,
    Duration duration,
    long seed) {
  /** Under this, a run of minutes discards history many times, and moves regions as files. */
  public static final ImmutableMap<String, String> SCALED_DOWN_CONFIG =
      ImmutableMap.of(
          "store.file_move_bytes",
          "4096",
          "store.history_window",
          "30s",
          "maintenance.compaction_interval",
          "10s",
          "maintenance.snapshot_interval",
          "30s",
          "maintenance.grace_period",
          "15s");
}

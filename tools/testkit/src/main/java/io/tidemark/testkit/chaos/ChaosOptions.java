package io.tidemark.testkit.chaos;

import com.google.common.collect.ImmutableMap;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.testkit.fault.FaultKind;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of a fault run.
 *
 * @param directory receives the cluster, its logs and the recording
 * @param standbyCluster follows the backup under random faults of its own, unless it is null
 * @param scripts the rounds to run; if there is none, rounds are drawn from {@code faultKinds}
 * @param destinationCount if above 1, a fault of the whole storage acts on one destination
 * @param duration the time after which no further round is drawn
 * @param seed decides the faults and the workload, but not the scheduling of the processes
 */
public record ChaosOptions(
    Path directory,
    ClusterOptions cluster,
    @Nullable ClusterOptions standbyCluster,
    int writesPerSecond,
    int churnPerMinute,
    List<FaultKind> faultKinds,
    List<RoundScript> scripts,
    boolean encrypted,
    int destinationCount,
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

  boolean needsDiskLibrary() {
    Stream<FaultKind> kinds =
        scripts.isEmpty()
            ? faultKinds.stream()
            : scripts.stream()
                .flatMap(script -> script.steps().stream())
                .map(RoundScript.Step::kind);
    return kinds.anyMatch(FaultKind::needsDiskLibrary);
  }
}

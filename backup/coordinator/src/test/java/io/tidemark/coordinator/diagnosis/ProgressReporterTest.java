package io.tidemark.coordinator.diagnosis;

import static io.tidemark.coordinator.Fixtures.INCARNATION;
import static io.tidemark.coordinator.Fixtures.SPEC;
import static io.tidemark.coordinator.Fixtures.START_TS;
import static io.tidemark.coordinator.Fixtures.createReport;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.GroupId;
import io.tidemark.api.Timestamps;
import io.tidemark.api.proto.TaskBlocker;
import io.tidemark.api.proto.TaskBlocker.Reason;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.coordinator.statemachine.TaskCoverage;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A new owner has claimed the checkpoint, and a group reports retention above the start time. */
class ProgressReporterTest {
  private Optional<GroupId> awaitedGroup = Optional.empty();
  private static final long RETENTION_TS = Timestamps.plus(START_TS, Duration.ofMinutes(1));
  private static final long NOW_TS = Timestamps.plus(START_TS, Duration.ofHours(1));

  private final TaskCoverage coverage = new TaskCoverage(SPEC);

  @BeforeEach
  void mergeReport() {
    coverage.mergeReports(List.of(createReport(/* sequence= */ 1, NOW_TS, RETENTION_TS)));
  }

  @Test
  void reportsNoLossOfHistoryBeforeTheBaselineIsKnown() {
    assertThat(listReasons()).isEmpty();
  }

  @Test
  void reportsNoLossOfHistoryIfTheCheckpointHasReachedRetention() {
    coverage.raiseBaseline(RETENTION_TS);

    assertThat(listReasons()).doesNotContain(Reason.HISTORY_UNAVAILABLE);
  }

  @Test
  void reportsLossOfHistoryIfTheCheckpointIsStillAtTheStartTime() {
    coverage.raiseBaseline(START_TS);

    assertThat(listReasons()).containsExactly(Reason.HISTORY_UNAVAILABLE);
  }

  @Test
  void reportsAPendingWriteOnlyIfNoRejoinHoldsThePublish() {
    coverage.raiseBaseline(RETENTION_TS);
    coverage.mergeReports(List.of(createReport(/* sequence= */ 2, NOW_TS, RETENTION_TS)));

    assertThat(listReasons()).containsExactly(Reason.PUBLISH_FAILING);
    assertThat(listBlockers(minimumTs -> minimumTs <= NOW_TS))
        .singleElement()
        .satisfies(
            blocker -> {
              assertThat(blocker.getReason()).isEqualTo(Reason.NO_REPORT);
              assertThat(blocker.getDetail()).contains("restarted without a leader");
            });

    awaitedGroup = Optional.of(new GroupId(9));
    assertThat(listBlockers(_ -> false).getFirst().getDetail()).contains("flush of group 9");
  }

  private List<Reason> listReasons() {
    return listBlockers(_ -> false).stream().map(TaskBlocker::getReason).toList();
  }

  private List<TaskBlocker> listBlockers(LongPredicate isHeldByRejoin) {
    var task =
        new TaskDescriptor(
            SPEC.name(),
            INCARNATION,
            "cluster",
            START_TS,
            Optional.empty(),
            /* encrypted= */ false);
    return listBlockers(
        Timestamps.toInstant(NOW_TS), Checkpoint.createInitial(task), isHeldByRejoin);
  }

  private List<TaskBlocker> listBlockers(
      Instant time, Checkpoint checkpoint, LongPredicate isHeldByRejoin) {
    var observation =
        new ProgressReporter.Observation(
            time,
            Optional.of(checkpoint),
            Optional.empty(),
            isHeldByRejoin,
            awaitedGroup,
            Optional.empty(),
            Map.of());
    return new ProgressReporter(SPEC, coverage, /* backlogLimitBytes= */ 1 << 30)
        .reportProgress(observation)
        .getBlockersList();
  }
}

package io.tidemark.backupadapter.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.engine.proto.AdvanceRetention;
import io.tidemark.engine.proto.StreamState;
import io.tidemark.registry.task.RegistryState;
import io.tidemark.registry.task.TaskIntent;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.registry.task.TaskSpec;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RetentionPropagatorTest {
  private static final long START_TS = 100;
  private static final long REGISTRY_VERSION = 50;

  private final TaskSpec spec = createSpec();
  private final TaskRecord task =
      new TaskRecord(spec, REGISTRY_VERSION, TaskIntent.RUN, REGISTRY_VERSION, null, START_TS);
  private final List<StreamState> streams =
      List.of(
          StreamState.newBuilder()
              .setIncarnation(spec.incarnation().value())
              .setRegistryVersion(REGISTRY_VERSION)
              .build());
  private final RegistryState withoutTask = RegistryState.EMPTY.raiseRetention(500, Map.of());

  @Test
  void absentTaskKeepsItsStreamAndAllHistory() {
    AdvanceRetention advance = RetentionPropagator.planAdvance(streams, withoutTask, _ -> false);

    assertThat(advance.getLiveIncarnationsList()).containsExactly(spec.incarnation().value());
    assertThat(List.of(advance.getRetentionTs(), advance.getGcTs())).containsOnly(0L);
  }

  @Test
  void recordedEndDropsTheStreamEvenIfTheRegistryVersionHasFallen() {
    AdvanceRetention advance = RetentionPropagator.planAdvance(streams, withoutTask, _ -> true);

    assertThat(advance.getLiveIncarnationsList()).isEmpty();
    assertThat(advance.getRegistryVersion()).isEqualTo(REGISTRY_VERSION);
    assertThat(advance.getRetentionTs()).isEqualTo(500);
  }

  @Test
  void recoveredTaskHoldsHistoryThatTheRegistryHadReleased() {
    RegistryState recovered = withoutTask.recoverTask(task);

    AdvanceRetention advance = RetentionPropagator.planAdvance(streams, recovered, _ -> false);

    assertThat(recovered.version()).isGreaterThan(REGISTRY_VERSION);
    assertThat(List.of(advance.getRetentionTs(), advance.getGcTs())).containsOnly(START_TS);
  }

  @Test
  void lostTaskKeepsItsStreamIfItsNameHasBeenReused() {
    TaskSpec successor = createSpec();
    RegistryState recovered = RegistryState.EMPTY.registerTask(successor).recoverTask(task);

    assertThat(
            RetentionPropagator.planAdvance(streams, recovered, _ -> false)
                .getLiveIncarnationsList())
        .containsExactly(successor.incarnation().value(), spec.incarnation().value());
  }

  private static TaskSpec createSpec() {
    return new TaskSpec(
        new TaskName("ledger"),
        IncarnationId.generate(),
        "file:///backup",
        START_TS,
        KeyRanges.ALL,
        Duration.ofSeconds(1));
  }
}

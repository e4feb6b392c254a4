package io.tidemark.coordinator.status;

import static io.tidemark.coordinator.Fixtures.SPEC;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Timestamps;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.TaskBlocker;
import io.tidemark.api.proto.TaskBlocker.Reason;
import io.tidemark.api.proto.TaskProgress;
import io.tidemark.api.proto.TaskStatus;
import io.tidemark.api.store.ClockStep;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.archive.checkpoint.CheckpointTransitions;
import io.tidemark.archive.checkpoint.Lifecycle;
import io.tidemark.archive.checkpoint.Owner;
import io.tidemark.archive.checkpoint.Publication;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.registry.task.RegistryState;
import io.tidemark.registry.task.TaskRecord;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class StatusSourcesTest {
  private static final TaskRecord TASK = RegistryState.EMPTY.registerTask(SPEC).tasks().getFirst();
  private static final long STORED_TS = Timestamps.plus(SPEC.startTs(), Duration.ofHours(1));
  private static final Instant HEALTHY_TIME = Timestamps.toInstant(STORED_TS).plusSeconds(2);
  private static final Instant STALLED_TIME = Timestamps.toInstant(STORED_TS).plusSeconds(6);
  private static final ReadResult<Checkpoint> STORED =
      new ReadResult.Success<>(
          new Checkpoint(
              new TaskDescriptor(
                  SPEC.name(),
                  SPEC.incarnation(),
                  "test",
                  SPEC.startTs(),
                  Optional.empty(),
                  /* encrypted= */ false),
              /* revision= */ 2,
              Optional.of(new Owner("coordinator-1", 7)),
              new Lifecycle(CheckpointState.RUNNING, 1),
              Optional.of(new Publication(STORED_TS, "manifest", Map.of()))));
  private static final ReadResult<Checkpoint> UNREADABLE =
      new ReadResult.Failure<>(new UnavailableException("timeout"));
  private static final ReadResult<TaskProgress> PROGRESS =
      new ReadResult.Success<>(
          TaskProgress.newBuilder()
              .setCheckpointTs(STORED_TS + 1)
              .setOwner("coordinator-1")
              .build());
  private static final ReadResult<TaskProgress> NO_OWNER =
      new ReadResult.Failure<>(new OwnerClient.NoElectedOwnerException());

  @Test
  void showsTheStoredCheckpointAndNoBlockersWhenHealthy() {
    TaskStatus status = new StatusSources(TASK, STORED, PROGRESS).buildStatus(HEALTHY_TIME);

    assertThat(status.getCheckpointTs()).isEqualTo(STORED_TS);
    assertThat(status.getLagSeconds()).isEqualTo(2);
    assertThat(status.getBlockersList()).isEmpty();
  }

  @Test
  void showsNoHealthyTaskWhileItsCheckpointIsAheadAfterAClockStep() {
    var step = new ClockStep(SPEC.startTs(), STORED_TS + 1);
    var sources =
        new StatusSources(
            TASK,
            new ReadResult.Success<>(
                CheckpointTransitions.addClockSteps(
                    STORED.findValue().orElseThrow(), List.of(step))),
            PROGRESS);

    TaskStatus status = sources.buildStatus(Timestamps.toInstant(step.afterTs()).plusSeconds(45));

    assertThat(status.getLagSeconds()).isEqualTo(45);
    assertThat(status.getBlockersList())
        .extracting(TaskBlocker::getReason)
        .containsExactly(Reason.CLOCK_STEP);
    assertThat(sources.buildStatus(HEALTHY_TIME).getBlockersList()).isEmpty();
  }

  @Test
  void stalledTaskHasBlockerWhicheverSourcesAnswer() {
    for (ReadResult<Checkpoint> checkpoint : List.of(STORED, UNREADABLE)) {
      for (ReadResult<TaskProgress> progress : List.of(PROGRESS, NO_OWNER)) {
        assertThat(
                new StatusSources(TASK, checkpoint, progress)
                    .buildStatus(STALLED_TIME)
                    .getBlockersList())
            .isNotEmpty();
      }
    }
  }

  @Test
  void reportsMissingOwnerBeforeTheCheckpointStalls() {
    TaskStatus status = new StatusSources(TASK, STORED, NO_OWNER).buildStatus(HEALTHY_TIME);

    assertThat(status.hasOwner()).isFalse();
    assertThat(status.getBlockersList())
        .map(TaskBlocker::getReason)
        .containsExactly(Reason.NO_OWNER);
  }

  @Test
  void showsWhatTheOwnerLastSawWhenStorageIsUnreadable() {
    TaskStatus status = new StatusSources(TASK, UNREADABLE, PROGRESS).buildStatus(STALLED_TIME);

    assertThat(status.getCheckpointTs()).isEqualTo(STORED_TS + 1);
    assertThat(status.getOwner()).isEqualTo("coordinator-1");
  }
}

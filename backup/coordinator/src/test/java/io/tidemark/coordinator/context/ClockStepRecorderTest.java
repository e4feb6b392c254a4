package io.tidemark.coordinator.context;

import static io.tidemark.coordinator.Fixtures.SPEC;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.store.ClockStep;
import io.tidemark.api.store.SourceStore;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.checkpoint.Owner;
import io.tidemark.archive.checkpoint.Publication;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.archive.checkpoint.Transition;
import io.tidemark.registry.task.RegistryState;
import io.tidemark.storage.ObjectStores;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClockStepRecorderTest {
  private static final Owner OWNER = new Owner("coordinator", 1);
  private static final ClockStep EARLIER_STEP = new ClockStep(1, 2);
  private static final ClockStep STEP = new ClockStep(SPEC.startTs() + 10, SPEC.startTs() + 20);

  private static final SourceStore SOURCE =
      new SourceStore() {
        @Override
        public long fetchTimestamp() {
          throw new AssertionError("the recorder needs no timestamp");
        }

        @Override
        public List<ClockStep> readClockSteps() {
          return List.of(EARLIER_STEP, STEP);
        }
      };

  @Test
  void recordsAStepAfterTheFirstPublishAndLaterPublishesKeepIt(@TempDir Path directory) {
    try (var storages = new StorageCache(_ -> ObjectStores.open("file://" + directory))) {
      var recorder = createRecorder(OWNER.name(), storages);
      CheckpointStore ownerStore = storages.getStorage(SPEC).openCheckpointStore();
      ownerStore.createCheckpoint(
          new TaskDescriptor(
              SPEC.name(),
              SPEC.incarnation(),
              "cluster",
              SPEC.startTs(),
              Optional.empty(),
              /* encrypted= */ false));
      var _ =
          ownerStore.applyTransition(new Transition.Claim(SPEC.incarnation(), OWNER, "cluster"));

      recorder.run();
      publishCheckpoint(ownerStore, STEP.untilTs());
      createRecorder("standby", storages).run();
      assertThat(ownerStore.readCheckpoint().publication().orElseThrow().clockSteps()).isEmpty();
      recorder.run();
      publishCheckpoint(ownerStore, STEP.untilTs() + 1);

      Publication stored = storages.getStorage(SPEC).readCheckpoint().publication().orElseThrow();
      assertThat(stored.checkpointTs()).isEqualTo(STEP.untilTs() + 1);
      assertThat(stored.clockSteps()).containsExactly(STEP);
    }
  }

  private static ClockStepRecorder createRecorder(String name, StorageCache storages) {
    return new ClockStepRecorder(
        name, SOURCE, () -> RegistryState.EMPTY.registerTask(SPEC), storages);
  }

  private static void publishCheckpoint(CheckpointStore store, long checkpointTs) {
    var _ =
        store.applyTransition(
            new Transition.Publish(
                SPEC.incarnation(), OWNER, new Publication(checkpointTs, "manifest", Map.of())));
  }
}

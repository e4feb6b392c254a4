package io.tidemark.coordinator.owner;

import static io.tidemark.coordinator.Fixtures.INCARNATION;
import static io.tidemark.coordinator.Fixtures.SPEC;
import static io.tidemark.coordinator.Fixtures.START_TS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.store.ClockStep;
import io.tidemark.api.store.SourceStore;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.checkpoint.Owner;
import io.tidemark.archive.checkpoint.Publication;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.archive.checkpoint.Transition;
import io.tidemark.coordinator.context.CoordinatorContext;
import io.tidemark.coordinator.context.StorageCache;
import io.tidemark.coordinator.context.TaskStorage;
import io.tidemark.coordinator.statemachine.TaskCoverage;
import io.tidemark.coordinator.statemachine.TaskEffect;
import io.tidemark.coordinator.statemachine.TaskEvent;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.TestZooKeeper;
import io.tidemark.metadata.election.ElectionListener;
import io.tidemark.metadata.election.Term;
import io.tidemark.registry.task.RegistryState;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.rpc.ChannelPool;
import io.tidemark.storage.ObjectStores;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EffectExecutorTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Owner OWNER = new Owner("coordinator", 1);
  private static final TaskRecord TASK = RegistryState.EMPTY.registerTask(SPEC).tasks().getFirst();
  private static final ClockStep STALL = new ClockStep(START_TS + 10, START_TS + 20);

  private static final SourceStore SOURCE =
      new SourceStore() {
        @Override
        public long fetchTimestamp() {
          throw new AssertionError("a publish needs no timestamp");
        }

        @Override
        public List<ClockStep> readClockSteps() {
          return List.of(new ClockStep(START_TS - 20, START_TS - 10), STALL);
        }
      };

  private final CompletableFuture<Term> firstTerm = new CompletableFuture<>();

  private final ElectionListener listener =
      new ElectionListener() {
        @Override
        public void startTerm(Term term) {
          firstTerm.complete(term);
        }

        @Override
        public void endTerm(Term term) {}
      };

  /** No periodic recorder runs, so the period can come only from the publish itself. */
  @Test
  void publishesTheRefusedPeriodOfAClockStallWithTheCheckpointThatPassesIt(
      @TempDir Path metadataDirectory, @TempDir Path storageDirectory) throws Exception {
    try (var server = TestZooKeeper.startServer(metadataDirectory);
        var metadata =
            MetadataClient.connect(createConfig(server.getConnectString()), TIMEOUT, TIMEOUT);
        var channels = new ChannelPool(createConfig(server.getConnectString()));
        var storages = new StorageCache(_ -> ObjectStores.open("file://" + storageDirectory))) {
      TaskStorage storage = storages.getStorage(SPEC);
      createClaimedBackup(storage);
      var result = new CompletableFuture<TaskEvent>();
      try (var _ = metadata.getElection("owner").joinElection(OWNER.name(), listener);
          var executor =
              new EffectExecutor(
                  new CoordinatorContext(OWNER.name(), metadata, channels, storages, SOURCE),
                  firstTerm.get(1, MINUTES),
                  () -> TASK,
                  new TaskCoverage(SPEC),
                  result::complete)) {
        var publication =
            new Publication(
                STALL.untilTs() + 1, "snapshot/%d/manifest".formatted(START_TS), Map.of());

        executor.startEffect(
            new TaskEffect.WriteCheckpoint(
                new Transition.Publish(INCARNATION, OWNER, publication), Optional.empty()));

        assertThat(result.get(1, MINUTES)).isInstanceOf(TaskEvent.WriteCompleted.class);
        Publication stored = storage.readCheckpoint().publication().orElseThrow();
        assertThat(stored.checkpointTs()).isEqualTo(publication.checkpointTs());
        assertThat(stored.clockSteps()).containsExactly(STALL);
      }
    }
  }

  private static ClusterConfig createConfig(String metadataAddress) {
    return ClusterConfig.create("test", List.of(metadataAddress), List.of(), List.of());
  }

  private static void createClaimedBackup(TaskStorage storage) {
    CheckpointStore store = storage.openCheckpointStore();
    store.createCheckpoint(
        new TaskDescriptor(
            SPEC.name(), INCARNATION, "test", START_TS, Optional.empty(), /* encrypted= */ false));
    var _ = store.applyTransition(new Transition.Claim(INCARNATION, OWNER, "test"));
    storage.store().putImmutable(storage.getLayout().getManifestName(START_TS), new byte[1]);
  }
}

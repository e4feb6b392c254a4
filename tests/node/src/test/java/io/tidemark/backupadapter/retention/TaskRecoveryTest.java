package io.tidemark.backupadapter.retention;

import static io.tidemark.node.InProcessCluster.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.checkpoint.CheckpointTransitions;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.node.InProcessCluster;
import io.tidemark.registry.task.RegistryState;
import io.tidemark.registry.task.TaskIntent;
import io.tidemark.registry.task.TaskRegistry;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The registry loses a task that has no streams, and has another incarnation under its name. */
class TaskRecoveryTest {
  @RegisterExtension static final InProcessCluster cluster = new InProcessCluster(Map.of());

  /** More than two runs of the nodes' periodic jobs. */
  private static final Duration OBSERVATION_DURATION = Duration.ofSeconds(5);

  private final TaskRegistry registry = TaskRegistry.of(cluster.getMetadata());

  @TempDir Path directory;

  @AfterEach
  void removeTasks() {
    registry.readState().tasks().forEach(task -> removeTask(task.getIncarnation()));
  }

  @Test
  void liveTaskReplacesTheIncarnationThatStorageShowsAsRemoved() {
    TaskSpec removed = createTask(/* isRemoved= */ true);
    TaskSpec live = createTask(/* isRemoved= */ false);
    registerAndAwaitCopies(live);

    replaceRegisteredTask(removed);

    waitUpToTimeout().until(() -> registry.readState().findTask(live.incarnation()).isPresent());
    assertThat(registry.readState().listLiveIncarnations()).containsExactly(live.incarnation());
  }

  @Test
  void copyOfARemovedIncarnationLeavesTheLiveTaskAlone() {
    TaskSpec removed = createTask(/* isRemoved= */ true);
    TaskSpec live = createTask(/* isRemoved= */ false);
    registerAndAwaitCopies(removed);

    replaceRegisteredTask(live);

    waitUpToTimeout().until(() -> registry.hasRecordedEnd(removed.incarnation()));
    assertThat(registry.readState().listLiveIncarnations()).containsExactly(live.incarnation());
  }

  @Test
  void lostTaskKeepsItsHistoryUntilItsNameIsFree() {
    TaskSpec lost = createTask(/* isRemoved= */ false);
    TaskSpec other = createTask(/* isRemoved= */ false);
    registerAndAwaitCopies(lost);

    replaceRegisteredTask(other);
    assertThat(registry.raiseRetention(other.startTs(), Map.of()).retentionTs())
        .isGreaterThan(lost.startTs());

    waitUpToTimeout()
        .during(OBSERVATION_DURATION)
        .failFast(() -> readRetentionTs() > lost.startTs())
        .until(
            () -> registry.readState().listLiveIncarnations().equals(Set.of(other.incarnation())));
    removeTask(other.incarnation());
    waitUpToTimeout()
        .until(() -> registry.readState().listLiveIncarnations().contains(lost.incarnation()));
    assertThat(readRetentionTs()).isLessThanOrEqualTo(lost.startTs());
  }

  private TaskSpec createTask(boolean isRemoved) {
    var spec =
        new TaskSpec(
            new TaskName("payments"),
            IncarnationId.generate(),
            directory.toUri().toString(),
            cluster.getClient().fetchTimestamp(),
            KeyRanges.ALL,
            Duration.ofSeconds(1));
    try (ObjectStore store = ObjectStores.open(spec.storageUrl())) {
      var checkpoints =
          new CheckpointStore(store, new BackupLayout(spec.name(), spec.incarnation()));
      Checkpoint checkpoint =
          checkpoints.createCheckpoint(
              new TaskDescriptor(
                  spec.name(),
                  spec.incarnation(),
                  "test",
                  spec.startTs(),
                  Optional.empty(),
                  false));
      if (isRemoved) {
        checkpoints.updateCheckpoint(
            current -> CheckpointTransitions.closeCheckpoint(current, checkpoint));
      }
    }
    return spec;
  }

  private void registerAndAwaitCopies(TaskSpec spec) {
    registry.registerTask(spec);
    for (String node : InProcessCluster.NODE_NAMES) {
      Path copy = cluster.getDataDirectory(node).resolve("tasks");
      waitUpToTimeout()
          .ignoreExceptions()
          .until(() -> Files.readString(copy).contains(spec.incarnation().value()));
    }
  }

  /** Leaves {@code spec} as the only task, without a record of an end, as an old disk does. */
  private static void replaceRegisteredTask(TaskSpec spec) {
    new Document<>(
            cluster.getMetadata().getSession(),
            "/registry",
            RegistryState.class,
            RegistryState.EMPTY)
        .updateValue(
            state ->
                new RegistryState(
                        state.version(), state.retentionTs(), state.gcTs(), List.of(), List.of())
                    .registerTask(spec));
  }

  private void removeTask(IncarnationId incarnation) {
    registry.setIntent(incarnation, TaskIntent.REMOVE);
    registry.finishRemoval(incarnation);
  }

  private static long readRetentionTs() {
    return cluster.awaitLeaderReplica(new GroupId(1)).getStore().getStatus().retentionTs();
  }
}

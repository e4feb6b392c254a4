package io.tidemark.backupadapter.retention;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import io.tidemark.agent.TaskRecordCopy;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.TestZooKeeper;
import io.tidemark.registry.task.TaskIntent;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.registry.task.TaskRegistry;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TaskRecordCopyTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @TempDir private Path directory;

  @AutoClose private final Closer resources = Closer.create();
  private TaskSpec lost;
  private TaskSpec successor;
  private TaskRegistry registry;
  private TaskRecordCopy copy;

  /** The node has a task that the metadata has lost, and another incarnation has its name. */
  @BeforeEach
  void loseTask() throws Exception {
    lost = createSpec("lost");
    TaskRegistry original = startRegistry(resources, "original");
    original.registerTask(lost);
    awaitCachedState(original);
    new TaskRecordCopy(original, directory).reconcileTasks();

    registry = startRegistry(resources, "reverted");
    successor = createSpec("successor");
    registry.registerTask(successor);
    copy = new TaskRecordCopy(registry, directory);
    reconcileTasks();
  }

  @Test
  void waitingTaskReturnsOnlyOnceItsNameIsFreeAndStorageShowsThatItIsLive() {
    removeTask(registry, successor);
    reconcileTasks();

    assertThat(registry.readState().listLiveIncarnations()).isEmpty();
    assertThat(registry.listWaitingTasks(registry.readState()))
        .extracting(TaskRecord::spec)
        .containsExactly(lost);
    assertThat(copy.listSavedIncarnations()).containsExactly(lost.incarnation());

    try (ObjectStore store = ObjectStores.open(lost.storageUrl())) {
      new CheckpointStore(store, new BackupLayout(lost.name(), lost.incarnation()))
          .createCheckpoint(
              new TaskDescriptor(
                  lost.name(),
                  lost.incarnation(),
                  "test",
                  lost.startTs(),
                  Optional.empty(),
                  false));
    }
    reconcileTasks();

    assertThat(registry.readState().listLiveIncarnations()).containsExactly(lost.incarnation());
    assertThat(registry.listWaitingTasks(registry.readState())).isEmpty();
  }

  @Test
  void removalOfAWaitingTaskReleasesItsHistoryAndKeepsTheOtherIncarnation() {
    registry.removeWaitingTask(lost.incarnation());
    registry.finishRemoval(lost.incarnation());
    reconcileTasks();

    assertThat(registry.hasRecordedEnd(lost.incarnation())).isTrue();
    assertThat(registry.listWaitingTasks(registry.readState())).isEmpty();
    assertThat(copy.listSavedIncarnations()).containsExactly(successor.incarnation());
  }

  private void reconcileTasks() {
    awaitCachedState(registry);
    copy.reconcileTasks();
  }

  private TaskRegistry startRegistry(Closer resources, String name) throws Exception {
    String address =
        resources.register(TestZooKeeper.startServer(directory.resolve(name))).getConnectString();
    var config = ClusterConfig.create("test", List.of(address), List.of(), List.of());
    MetadataClient metadata = MetadataClient.connect(config, TIMEOUT, TIMEOUT);
    resources.register(metadata::close);
    return TaskRegistry.of(metadata);
  }

  private static void removeTask(TaskRegistry registry, TaskSpec spec) {
    registry.setIntent(spec.incarnation(), TaskIntent.REMOVE);
    registry.finishRemoval(spec.incarnation());
  }

  private static void awaitCachedState(TaskRegistry registry) {
    await().atMost(TIMEOUT).until(() -> registry.getCachedState().equals(registry.readState()));
  }

  /** Storage has no object of the task. */
  private TaskSpec createSpec(String incarnation) {
    return new TaskSpec(
        new TaskName("payments"),
        new IncarnationId(incarnation),
        "file://" + directory,
        /* startTs= */ 1,
        KeyRanges.ALL,
        Duration.ofSeconds(1));
  }
}

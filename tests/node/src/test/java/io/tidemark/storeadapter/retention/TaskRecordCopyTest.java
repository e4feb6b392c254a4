package io.tidemark.storeadapter.retention;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.TestZooKeeper;
import io.tidemark.metadata.task.RegistryState;
import io.tidemark.metadata.task.TaskIntent;
import io.tidemark.metadata.task.TaskRegistry;
import io.tidemark.metadata.task.TaskSpec;
import io.tidemark.runtime.config.ClusterConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TaskRecordCopyTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @TempDir private Path directory;

  /** Expected to fail: only a checkpoint in storage shows a removal that the metadata has lost. */
  @Test
  void knownIssueRemovedTaskWithoutFilesReturnsOnceItsNameIsFree() throws Exception {
    try (Closer resources = Closer.create()) {
      TaskSpec removed = createSpec("removed");
      TaskRegistry original = startRegistry(resources, "original");
      original.registerTask(removed);
      awaitCachedState(original);
      new TaskRecordCopy(original, directory).reconcileTasks();
      removeTask(original, removed);

      // The node was down during that removal, and the metadata has lost its record.
      TaskRegistry reverted = startRegistry(resources, "reverted");
      TaskSpec successor = createSpec("successor");
      reverted.registerTask(successor);
      awaitCachedState(reverted);
      var copy = new TaskRecordCopy(reverted, directory);
      copy.reconcileTasks();
      removeTask(reverted, successor);
      awaitCachedState(reverted);
      copy.reconcileTasks();

      RegistryState state = reverted.readState();
      assertThatThrownBy(() -> assertThat(state.listLiveIncarnations()).isEmpty())
          .isInstanceOf(AssertionError.class)
          .hasMessageContaining("[removed]");
    }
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

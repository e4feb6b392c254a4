package io.tidemark.agent;

import com.google.common.collect.Lists;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.TidemarkException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.metadata.zookeeper.LocalCopy;
import io.tidemark.registry.task.RegistryState;
import io.tidemark.registry.task.TaskDestinations;
import io.tidemark.registry.task.TaskIntent;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.registry.task.TaskRegistry;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the live tasks on the disk of a node or sidecar, and registers one again if the registry
 * lacks it without a record of its end. If two incarnations claim one name, only a removal in
 * storage or a command ends one of them. The lost one is probably an earlier, removed one, so it
 * waits until storage shows otherwise. Not thread-safe.
 */
public final class TaskRecordCopy {
  private static final Logger logger = LoggerFactory.getLogger(TaskRecordCopy.class);

  private record Content(List<TaskRecord> tasks) {}

  private final TaskRegistry registry;
  private final LocalCopy<Content> copy;
  private volatile List<TaskRecord> savedTasks;

  public TaskRecordCopy(TaskRegistry registry, Path dataDirectory) {
    this.registry = registry;
    copy = new LocalCopy<>(dataDirectory.resolve("tasks"), Content.class);
    savedTasks = copy.readValue().map(Content::tasks).orElse(List.of());
  }

  /** Returns the incarnations in the copy. Any thread may call it. */
  public List<IncarnationId> listSavedIncarnations() {
    return Lists.transform(savedTasks, TaskRecord::getIncarnation);
  }

  public void reconcileTasks() {
    if (haveEqualSettings(savedTasks, registry.getCachedState().listLiveTasks())) {
      return;
    }
    RegistryState initialState = registry.readState();
    List<TaskRecord> lostTasks = listLostTasks(initialState);
    List<TaskRecord> waitingTasks =
        lostTasks.stream()
            .filter(
                task -> registry.findWaitingTask(initialState, task.getIncarnation()).isPresent())
            .toList();
    // Only a waiting task depends on storage, which may hang.
    lostTasks.stream().filter(task -> !waitingTasks.contains(task)).forEach(this::recoverTask);
    RegistryState state = registry.readState();
    List<TaskRecord> currentTasks =
        Stream.concat(state.listLiveTasks().stream(), listLostTasks(state).stream()).toList();
    if (!currentTasks.equals(savedTasks)) {
      copy.writeValue(new Content(currentTasks));
      savedTasks = currentTasks;
    }
    for (TaskRecord task : lostTasks) {
      recoverRemoval(task);
      state
          .findTask(task.getName())
          .filter(other -> !other.spec().getTaskId().equals(task.spec().getTaskId()))
          .ifPresent(this::recoverRemoval);
    }
    waitingTasks.stream()
        .filter(task -> new TaskDestinations(state).isNameAvailable(task.spec()))
        .filter(
            task ->
                findStoredState(task)
                    .filter(stored -> stored != CheckpointState.REMOVED)
                    .isPresent())
        .forEach(this::recoverTask);
  }

  private List<TaskRecord> listLostTasks(RegistryState state) {
    return savedTasks.stream()
        .filter(task -> registry.isLost(state, task.getIncarnation()))
        .toList();
  }

  private void recoverTask(TaskRecord task) {
    RegistryState state = registry.recoverTask(task);
    if (state.findTask(task.getIncarnation()).isPresent()) {
      logger.warn(
          "Registered task {} (incarnation {}) again; the metadata had lost it",
          task.getName(),
          task.getIncarnation());
    } else if (registry.isLost(state, task.getIncarnation())) {
      registry.addWaitingTask(task);
      logger.warn(
          "The metadata has lost incarnation {} of task {}, and another incarnation has that name. Unless storage shows one of them as removed, the lost one keeps its history until 'task remove' frees the name or ends it",
          task.getIncarnation(),
          task.getName());
    }
  }

  /** Repeats in the registry a removal that the checkpoint object of {@code task} records. */
  private void recoverRemoval(TaskRecord task) {
    if (findStoredState(task).equals(Optional.of(CheckpointState.REMOVED))) {
      registry.recordEnd(task.getIncarnation(), "removed");
      registry.setIntent(task.getIncarnation(), TaskIntent.REMOVE);
    }
  }

  private static Optional<CheckpointState> findStoredState(TaskRecord task) {
    try (ObjectStore store = ObjectStores.open(task.spec().storageUrl())) {
      var layout = new BackupLayout(task.getName(), task.getIncarnation());
      return Optional.of(new CheckpointStore(store, layout).readCheckpoint().getState());
    } catch (TidemarkException e) {
      logger.debug(
          "Cannot read the checkpoint of incarnation {}: {}",
          task.getIncarnation(),
          e.getMessage());
      return Optional.empty();
    }
  }

  /** A hold that is too low only retains more, and the owner recovers the intent from storage. */
  private static boolean haveEqualSettings(List<TaskRecord> first, List<TaskRecord> second) {
    return Lists.transform(first, TaskRecord::spec)
        .equals(Lists.transform(second, TaskRecord::spec));
  }
}

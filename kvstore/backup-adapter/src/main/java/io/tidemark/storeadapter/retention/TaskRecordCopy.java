package io.tidemark.storeadapter.retention;

import com.google.common.collect.Lists;
import io.tidemark.metadata.task.TaskRecord;
import io.tidemark.metadata.task.TaskRegistry;
import io.tidemark.metadata.zookeeper.LocalCopy;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the live tasks on the node's disk, and registers one again if the registry lacks it without
 * a record of its end. Not thread-safe.
 */
final class TaskRecordCopy {
  private static final Logger logger = LoggerFactory.getLogger(TaskRecordCopy.class);

  private record Content(List<TaskRecord> tasks) {}

  private final TaskRegistry registry;
  private final LocalCopy<Content> copy;
  private List<TaskRecord> savedTasks;

  TaskRecordCopy(TaskRegistry registry, Path dataDirectory) {
    this.registry = registry;
    copy = new LocalCopy<>(dataDirectory.resolve("tasks"), Content.class);
    savedTasks = copy.readValue().map(Content::tasks).orElse(List.of());
  }

  void reconcileTasks() {
    if (haveEqualSettings(savedTasks, registry.getCachedState().listLiveTasks())) {
      return;
    }
    for (TaskRecord task : savedTasks) {
      if (registry.recoverTask(task)) {
        logger.warn(
            "Registered task {} (incarnation {}) again; the metadata had lost it",
            task.getName(),
            task.getIncarnation());
      }
    }
    List<TaskRecord> liveTasks = registry.readState().listLiveTasks();
    copy.writeValue(new Content(liveTasks));
    savedTasks = liveTasks;
  }

  /** A hold that is too low only retains more, and the owner recovers the intent from storage. */
  private static boolean haveEqualSettings(List<TaskRecord> first, List<TaskRecord> second) {
    return Lists.transform(first, TaskRecord::spec)
        .equals(Lists.transform(second, TaskRecord::spec));
  }
}

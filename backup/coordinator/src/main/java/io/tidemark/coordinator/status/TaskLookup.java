package io.tidemark.coordinator.status;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.TaskName;
import io.tidemark.api.proto.TaskReference;
import io.tidemark.metadata.task.RegistryState;
import io.tidemark.metadata.task.TaskRecord;

/** Resolves the task names and references of requests. */
public final class TaskLookup {
  private TaskLookup() {}

  /** Returns the task named {@code name} or, if there is none, its latest unfinished removal. */
  public static TaskRecord resolveName(RegistryState registry, TaskName name) {
    return registry.tasks().reversed().stream()
        .filter(task -> task.getName().equals(name))
        .findFirst()
        .orElseThrow(() -> new InvalidInputException("task '%s' does not exist".formatted(name)));
  }

  public static TaskReference createReference(TaskRecord task) {
    return TaskReference.newBuilder()
        .setName(task.getName().value())
        .setIncarnation(task.getIncarnation().value())
        .setStartTs(task.spec().startTs())
        .setIntentVersion(task.intentVersion())
        .setStorageUrl(task.spec().storageUrl())
        .build();
  }
}

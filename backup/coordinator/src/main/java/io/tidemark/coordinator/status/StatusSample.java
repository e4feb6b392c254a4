package io.tidemark.coordinator.status;

import io.tidemark.api.proto.TaskStatus;
import io.tidemark.registry.task.TaskRecord;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * The status of every task at one time, and which sources could not be read.
 *
 * @param metadataFailure if present, {@code tasks} are those that the registry last listed
 */
record StatusSample(Instant time, Optional<Throwable> metadataFailure, List<TaskSample> tasks) {
  /** One task. {@code storageFailure} is present if its checkpoint could not be read. */
  record TaskSample(TaskRecord task, TaskStatus status, Optional<Throwable> storageFailure) {}

  List<TaskStatus> listStatuses() {
    return tasks.stream().map(TaskSample::status).toList();
  }
}

package io.tidemark.coordinator.status;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.proto.TaskStatus;
import io.tidemark.registry.task.TaskIntent;
import io.tidemark.registry.task.TaskRecord;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * The status of every task at one time, and which sources could not be read.
 *
 * @param metadataFailure if present, {@code tasks} are those that the registry last listed
 */
record StatusSample(Instant time, Optional<Throwable> metadataFailure, List<TaskSample> tasks) {
  /** One destination. {@code storageFailure} is present if its checkpoint could not be read. */
  record TaskSample(TaskRecord task, TaskStatus status, Optional<Throwable> storageFailure) {}

  /** Returns the status of each task. An unfinished removal is no destination of its task. */
  List<TaskStatus> listStatuses() {
    record GroupKey(IncarnationId taskId, boolean isRemoving) {}
    return tasks.stream()
        .collect(
            Collectors.groupingBy(
                sample ->
                    new GroupKey(
                        sample.task().spec().getTaskId(),
                        sample.task().intent() == TaskIntent.REMOVE),
                LinkedHashMap::new,
                Collectors.mapping(TaskSample::status, Collectors.toList())))
        .values()
        .stream()
        .map(TaskSummary::combineStatuses)
        .toList();
  }
}

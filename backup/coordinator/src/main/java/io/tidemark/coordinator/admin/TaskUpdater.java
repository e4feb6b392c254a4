package io.tidemark.coordinator.admin;

import com.google.common.collect.Comparators;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Timestamps;
import io.tidemark.api.proto.UpdateTaskRequest;
import io.tidemark.api.proto.UpdateTaskResponse;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointTransitions;
import io.tidemark.coordinator.context.CoordinatorContext;
import io.tidemark.coordinator.context.TaskStorage;
import io.tidemark.coordinator.status.TaskLookup;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.runtime.text.Durations;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.stream.Stream;

/** Changes the retention or the flush interval of a running incarnation. */
record TaskUpdater(CoordinatorContext context) {
  /** Repeating a request has no further effect. */
  UpdateTaskResponse updateTask(UpdateTaskRequest request) {

    var incarnation = new IncarnationId(request.getTask().getIncarnation());
    var audit = new CommandAudit("task update", request.getTask().getName(), incarnation.value());
    TaskSpec spec = audit.runRequest(() -> updateRegistry(incarnation, request));
    // Maintenance takes the retention from storage, so an outdated registry cannot shorten it.
    TaskStorage storage = context.storages().getStorage(spec);

    Checkpoint checkpoint = storage.recordDestinations(context.getRegistry()::readState);
    if (request.hasRetentionMillis()) {
      checkpoint =
          storage
              .openCheckpointStore()
              .updateCheckpoint(
                  current ->
                      // Repeated after each read, so that a later command either refuses this
                      // write or changes the ETag on which it is conditional.
                      CheckpointTransitions.changeRetention(
                          current,
                          Optional.ofNullable(updateRegistry(incarnation, request).retention())));
      storage.recordRetention();
    }
    Optional<Duration> retention = checkpoint.task().retention();
    audit.recordAcknowledgement(
        storage,
        "retention %s, flush interval %s"
            .formatted(
                retention.map(Durations::formatDuration).orElse("unlimited"),
                Durations.formatDuration(spec.flushInterval())));

    var response =
        UpdateTaskResponse.newBuilder()
            .setTask(request.getTask())
            .setFlushIntervalMillis(spec.flushInterval().toMillis());
    retention.map(Duration::toMillis).ifPresent(response::setRetentionMillis);
    return response.build();
  }

  /** Throws {@link InvalidInputException} if the requested retention would expire a time. */
  void checkRetention(UpdateTaskRequest request) {
    TaskSpec spec =
        context
            .getRegistry()
            .readState()
            .findTask(new IncarnationId(request.getTask().getIncarnation()))
            .orElseThrow(
                () ->
                    new InvalidInputException(
                        "task '%s' has been removed".formatted(request.getTask().getName())))
            .spec();
    TaskStorage storage = context.storages().getStorage(spec);
    Checkpoint checkpoint = storage.readCheckpoint();
    Duration retention = Duration.ofMillis(request.getRetentionMillis());
    // After an interrupted update the two differ, and the longer one may apply.
    boolean isShorter =
        Stream.of(checkpoint.task().retention(), Optional.ofNullable(spec.retention()))
            .anyMatch(current -> current.isEmpty() || retention.compareTo(current.get()) < 0);
    if (!isShorter || checkpoint.publication().isEmpty()) {
      return;
    }
    Instant earliestTime = Timestamps.toInstant(storage.readAuthenticatedEarliestTs());
    Instant checkpointTime = Timestamps.toInstant(checkpoint.findCheckpointTs().orElseThrow());
    // The checkpoint of a paused task jumps to the current time when the task resumes.
    Instant limitTime = Comparators.max(checkpointTime, Instant.now()).minus(retention);
    if (earliestTime.isBefore(limitTime)) {
      throw new InvalidInputException(
          "a retention of %s would permanently expire the restorable times of task '%s' from %s to %s; nothing is changed. Add --yes to expire them"
              .formatted(
                  Durations.formatDuration(retention),
                  spec.name(),
                  earliestTime,
                  Comparators.min(limitTime, checkpointTime).truncatedTo(ChronoUnit.MILLIS)));
    }
  }

  private TaskSpec updateRegistry(IncarnationId incarnation, UpdateTaskRequest request) {
    return context
        .getRegistry()
        .updateDestinations(
            destinations ->
                destinations.updateSpecs(
                    TaskLookup.listTargets(request.getTask()), old -> applyRequest(old, request)))
        .findTask(incarnation)
        .orElseThrow()
        .spec();
  }

  private static TaskSpec applyRequest(TaskSpec spec, UpdateTaskRequest request) {
    TaskSpec updated =
        request.hasRetentionMillis()
            ? spec.withRetention(Duration.ofMillis(request.getRetentionMillis()))
            : spec;
    return request.hasFlushIntervalMillis()
        ? updated.withFlushInterval(Duration.ofMillis(request.getFlushIntervalMillis()))
        : updated;
  }
}

package io.tidemark.coordinator.admin;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.ProtocolVersion;
import io.tidemark.api.proto.UpdateTaskRequest;
import io.tidemark.api.proto.UpdateTaskResponse;
import io.tidemark.archive.checkpoint.CheckpointTransitions;
import io.tidemark.coordinator.context.CoordinatorContext;
import io.tidemark.coordinator.context.TaskStorage;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.runtime.text.Durations;
import java.time.Duration;
import java.util.Optional;

/** Changes the retention or the flush interval of a running incarnation. */
record TaskUpdater(CoordinatorContext context) {
  /** Repeating a request has no further effect. */
  UpdateTaskResponse updateTask(UpdateTaskRequest request) {
    // A node of release 0.4.0 would keep its interval.
    context.metadata().getClusterVersion().requireVersion(ProtocolVersion.V2, "'task update'");
    var incarnation = new IncarnationId(request.getTask().getIncarnation());
    var audit = new CommandAudit("task update", request.getTask().getName(), incarnation.value());
    TaskSpec spec = audit.runRequest(() -> updateRegistry(incarnation, request));
    // Maintenance takes the retention from storage, so an outdated registry cannot shorten it.
    TaskStorage storage = context.storages().getStorage(spec);
    if (request.hasRetentionMillis()) {
      storage.sealRetention();
    }
    Optional<Duration> retention =
        storage
            .openCheckpointStore()
            .updateCheckpoint(
                current ->
                    request.hasRetentionMillis()
                        // Repeated after each read, so that a later command either refuses this
                        // write or changes the ETag on which it is conditional.
                        ? CheckpointTransitions.changeRetention(
                            current,
                            Optional.ofNullable(updateRegistry(incarnation, request).retention()))
                        : current)
            .task()
            .retention();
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

  private TaskSpec updateRegistry(IncarnationId incarnation, UpdateTaskRequest request) {
    return context
        .getRegistry()
        .updateSpec(
            incarnation, old -> applyRequest(old, request), request.getTask().getIntentVersion())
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

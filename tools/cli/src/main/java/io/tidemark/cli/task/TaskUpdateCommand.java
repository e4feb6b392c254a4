package io.tidemark.cli.task;

import io.tidemark.api.TaskName;
import io.tidemark.api.proto.UpdateTaskResponse;
import io.tidemark.coordinator.client.TaskAdminClient;
import io.tidemark.runtime.text.Durations;
import io.tidemark.runtime.text.InputChecks;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code task update}. */
@Command(
    name = "update",
    description =
        "Change the settings of a task, in the same incarnation and without a new snapshot.",
    footer = "  tidemark task update payments --retention 90d --flush-interval 1s")
final class TaskUpdateCommand extends NamedTaskCommand {
  private record Result(
      String name,
      String incarnation,
      @Nullable Double retentionSeconds,
      double flushIntervalSeconds) {}

  @Option(
      names = "--retention",
      paramLabel = "DURATION",
      description =
          "The length of the restorable window. One that would expire restorable times names them, and needs --yes.")
  private Optional<Duration> retention = Optional.empty();

  @Option(
      names = "--flush-interval",
      paramLabel = "DURATION",
      description = "How often each node uploads a segment.")
  private Optional<Duration> flushInterval = Optional.empty();

  @Option(
      names = "--yes",
      description = "Permit a retention that expires restorable times. This cannot be undone.")
  private boolean isConfirmed;

  @Mixin private RetryTimeoutOption timeoutOption;

  @Override
  void executeOnTask(TaskAdminClient client, TaskName name) {
    if (retention.isEmpty() && flushInterval.isEmpty()) {
      throw createUsageError("Specify --retention, --flush-interval or both");
    }
    if (retention.isPresent() && !isConfirmed) {
      InputChecks.checkPositive("--retention", retention.get());
      client.checkRetention(name, retention.get(), timeoutOption.getTimeout());
    }
    UpdateTaskResponse response =
        client.updateTask(name, retention, flushInterval, timeoutOption.getTimeout());
    String incarnation = response.getTask().getIncarnation();
    printResult(
        new Result(
            name.value(),
            incarnation,
            response.hasRetentionMillis() ? response.getRetentionMillis() / 1e3 : null,
            response.getFlushIntervalMillis() / 1e3),
        "Updated task %s, incarnation %s.%nRetention: %s%nFlush interval: %s"
            .formatted(
                name,
                incarnation,
                response.hasRetentionMillis()
                    ? Durations.formatDuration(Duration.ofMillis(response.getRetentionMillis()))
                    : "unlimited",
                Durations.formatDuration(Duration.ofMillis(response.getFlushIntervalMillis()))));
  }
}

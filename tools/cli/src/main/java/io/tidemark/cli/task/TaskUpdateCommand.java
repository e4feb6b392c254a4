package io.tidemark.cli.task;

import io.tidemark.api.TaskName;
import io.tidemark.api.Timestamps;
import io.tidemark.api.proto.ChangeTaskResponse;
import io.tidemark.api.proto.TaskReference;
import io.tidemark.api.proto.UpdateTaskResponse;
import io.tidemark.coordinator.client.TaskAdminClient;
import io.tidemark.runtime.text.Durations;
import io.tidemark.runtime.text.InputChecks;
import io.tidemark.storage.StorageUrl;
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
        "Change the settings of a task, in the same incarnation and without a new snapshot, or its destinations.",
    footer = {
      "  tidemark task update payments --retention 90d --flush-interval 1s",
      "  tidemark task update payments --add-storage s3://reserve/prod"
    })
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
      names = "--add-storage",
      paramLabel = "URL",
      description =
          "Add a destination, which takes its own base snapshot. A task has at most three.")
  private Optional<String> addedUrl = Optional.empty();

  @Option(
      names = "--remove-storage",
      paramLabel = "URL",
      description =
          "End one destination, before --add-storage applies. Its backup stays restorable up to its last checkpoint.")
  private Optional<String> removedUrl = Optional.empty();

  @Option(
      names = "--yes",
      description = "Permit a retention that expires restorable times. This cannot be undone.")
  private boolean isConfirmed;

  @Mixin private RetryTimeoutOption timeoutOption;

  @Override
  void executeOnTask(TaskAdminClient client, TaskName name) {
    if (retention.isEmpty()
        && flushInterval.isEmpty()
        && addedUrl.isEmpty()
        && removedUrl.isEmpty()) {
      throw createUsageError(
          "Specify --retention, --flush-interval, --add-storage or --remove-storage");
    }
    if (retention.isPresent() && !isConfirmed) {
      InputChecks.checkPositive("--retention", retention.get());
      client.checkRetention(name, retention.get(), timeoutOption.getTimeout());
    }
    addedUrl.ifPresent(StorageUrl::checkNewUrl);
    removedUrl.ifPresent(url -> removeDestination(client, name, url));
    addedUrl.ifPresent(url -> addDestination(client, name, url));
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

  private void removeDestination(TaskAdminClient client, TaskName name, String url) {
    ChangeTaskResponse removed = client.removeDestination(name, url, timeoutOption.getTimeout());
    printProgress(
        "Removed destination %s, incarnation %s.%s"
            .formatted(
                url,
                removed.getTask().getIncarnation(),
                removed.hasCheckpointTs()
                    ? " It is restorable up to "
                        + Timestamps.format(removed.getCheckpointTs())
                        + "."
                    : ""));
  }

  private void addDestination(TaskAdminClient client, TaskName name, String url) {
    TaskReference added = client.addDestination(name, url, timeoutOption.getTimeout());
    printProgress(
        "Added destination %s, incarnation %s, at %s. Nothing is restorable from it until its base snapshot completes."
            .formatted(url, added.getIncarnation(), Timestamps.format(added.getStartTs())));
    if (added.hasStorageWarning()) {
      printProgress("Note: " + added.getStorageWarning() + ".");
    }
  }
}

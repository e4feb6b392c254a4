package io.tidemark.cli.task;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.TaskName;
import io.tidemark.api.proto.ChangeTaskResponse;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.coordinator.client.TaskAdminClient;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code task remove}. */
@Command(
    name = "remove",
    description =
        "End a task and free its name. Its backup stays restorable up to the last checkpoint.",
    footer = {"  tidemark task wait payments --until now && tidemark task remove payments"})
final class TaskRemoveCommand extends TaskChangeCommand {
  @Option(
      names = "--force",
      description =
          "If storage has not recorded the removal within --timeout, delete the registration anyway and exit with status 1. Use it only if the storage is permanently gone.")
  private boolean force;

  @Option(
      names = "--incarnation",
      paramLabel = "ID",
      description =
          "The incarnation to remove, which is one destination. Required if the name also has an unfinished removal, and for a waiting task.")
  private @Nullable IncarnationId incarnation;

  TaskRemoveCommand() {
    super(CheckpointState.REMOVED);
  }

  @Override
  ChangeTaskResponse changeTask(TaskAdminClient client, TaskName name, Duration timeout) {
    Optional<IncarnationId> selected = Optional.ofNullable(incarnation);
    return force
        ? client.forceRemoveTask(name, selected, timeout)
        : client.removeTask(name, selected, timeout);
  }
}

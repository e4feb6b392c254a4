package io.tidemark.cli.task;

import io.tidemark.api.TaskName;
import io.tidemark.api.Timestamps;
import io.tidemark.api.proto.ChangeTaskResponse;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.coordinator.client.TaskAdminClient;
import io.tidemark.runtime.text.JsonTimestamp;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;

/** The superclass of commands that change the lifecycle state of a task. */
abstract class TaskChangeCommand extends NamedTaskCommand {
  private record Result(
      String name,
      String incarnation,
      CheckpointState state,
      @JsonTimestamp @Nullable Long checkpointTs) {}

  private final CheckpointState resultingState;

  @Mixin private RetryTimeoutOption timeoutOption;

  TaskChangeCommand(CheckpointState resultingState) {
    this.resultingState = resultingState;
  }

  abstract ChangeTaskResponse changeTask(TaskAdminClient client, TaskName name, Duration timeout);

  @Override
  final void executeOnTask(TaskAdminClient client, TaskName name) {
    ChangeTaskResponse response = changeTask(client, name, timeoutOption.getTimeout());
    String incarnation = response.getTask().getIncarnation();
    Long checkpointTs = response.hasCheckpointTs() ? response.getCheckpointTs() : null;
    printResult(
        new Result(name.value(), incarnation, resultingState, checkpointTs),
        "Task %s, incarnation %s, is %s.".formatted(name, incarnation, resultingState)
            + (checkpointTs == null
                ? ""
                : "\nIt is restorable up to " + Timestamps.format(checkpointTs) + "."));
  }
}

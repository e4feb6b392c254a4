package io.tidemark.cli.task;

import io.tidemark.api.TaskName;
import io.tidemark.api.proto.ChangeTaskResponse;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.coordinator.client.TaskAdminClient;
import java.time.Duration;
import picocli.CommandLine.Command;

/** {@code task pause}. */
@Command(
    name = "pause",
    description =
        "Stop uploading and publishing. The store retains the backlog, and the task fails if that reaches its limit.",
    footer = "  tidemark task pause payments")
final class TaskPauseCommand extends TaskChangeCommand {
  TaskPauseCommand() {
    super(CheckpointState.PAUSED);
  }

  @Override
  ChangeTaskResponse changeTask(TaskAdminClient client, TaskName name, Duration timeout) {
    return client.pauseTask(name, timeout);
  }
}

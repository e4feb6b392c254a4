package io.tidemark.cli.task;

import io.tidemark.api.TaskName;
import io.tidemark.api.proto.ChangeTaskResponse;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.coordinator.client.TaskAdminClient;
import java.time.Duration;
import picocli.CommandLine.Command;

/** {@code task resume}. */
@Command(
    name = "resume",
    description =
        "Continue a paused task. It uploads its backlog, so the restorable window has no gap.",
    footer = "  tidemark task resume payments")
final class TaskResumeCommand extends TaskChangeCommand {
  TaskResumeCommand() {
    super(CheckpointState.RUNNING);
  }

  @Override
  ChangeTaskResponse changeTask(TaskAdminClient client, TaskName name, Duration timeout) {
    return client.resumeTask(name, timeout);
  }
}

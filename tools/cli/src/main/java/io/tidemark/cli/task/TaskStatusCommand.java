package io.tidemark.cli.task;

import io.tidemark.api.TaskName;
import io.tidemark.api.proto.TaskStatus;
import io.tidemark.coordinator.client.TaskAdminClient;
import io.tidemark.coordinator.status.StatusDocument;
import picocli.CommandLine.Command;

/** {@code task status}. */
@Command(
    name = "status",
    description = "Show how far behind the stored checkpoint is, and what holds it back.",
    footer = {"  tidemark task status payments", "  tidemark task status payments --json"})
final class TaskStatusCommand extends NamedTaskCommand {
  @Override
  void executeOnTask(TaskAdminClient client, TaskName name) {
    TaskStatus status = client.getTaskStatus(name);
    printResult(StatusDocument.of(status), StatusFormatter.formatStatus(status));
  }
}

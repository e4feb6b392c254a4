package io.tidemark.cli.task;

import io.tidemark.api.proto.TaskStatus;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.option.ClusterOption;
import io.tidemark.coordinator.client.TaskAdminClient;
import io.tidemark.coordinator.status.StatusDocument;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code task list}. */
@Command(
    name = "list",
    description = "Show the status of every task.",
    footer = "  tidemark task list")
final class TaskListCommand extends BaseCommand {
  @Mixin private ClusterOption clusterOption;

  @Override
  protected void execute() {
    try (var client = TaskAdminClient.connect(clusterOption.loadConfig())) {
      List<TaskStatus> tasks = client.listTasks();
      printResult(
          tasks.stream().map(StatusDocument::of).toList(), StatusFormatter.formatList(tasks));
    }
  }
}

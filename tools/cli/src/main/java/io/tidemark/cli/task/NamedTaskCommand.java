package io.tidemark.cli.task;

import io.tidemark.api.TaskName;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.option.ClusterOption;
import io.tidemark.coordinator.client.TaskAdminClient;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The superclass of commands that act on one task. */
abstract class NamedTaskCommand extends BaseCommand {
  @Parameters(paramLabel = "NAME", description = "The name of the task.")
  private TaskName name;

  @Mixin private ClusterOption clusterOption;

  abstract void executeOnTask(TaskAdminClient client, TaskName name);

  @Override
  protected final void execute() {
    try (var client = TaskAdminClient.connect(clusterOption.loadConfig())) {
      executeOnTask(client, name);
    }
  }
}

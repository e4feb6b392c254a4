package io.tidemark.cli.command;

import io.tidemark.cli.option.ClusterOption;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.admin.ClusterAdmin;
import picocli.CommandLine.Mixin;

/** The superclass of commands that inspect or change regions and replication groups. */
public abstract class AdminCommand extends BaseCommand {
  @Mixin private ClusterOption clusterOption;

  protected abstract void executeWithAdmin(ClusterAdmin admin);

  @Override
  protected final void execute() {
    try (var client = TidemarkClient.connect(clusterOption.loadConfig())) {
      executeWithAdmin(client.getAdmin());
    }
  }
}

package io.tidemark.cli.cluster;

import io.tidemark.cli.command.GroupSetupCommand;
import io.tidemark.launcher.ClusterInitialization;
import io.tidemark.launcher.plan.SplitKeys;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code cluster initialize}. */
@Command(
    name = "initialize",
    description =
        "Create the replication groups of a new cluster whose processes were started with 'server'. On an initialized cluster, only wait until every group serves.",
    footer = "  tidemark cluster initialize --cluster admin.toml --nodes 9")
final class ClusterInitializeCommand extends GroupSetupCommand {
  @Option(
      names = "--nodes",
      required = true,
      paramLabel = "N",
      description = "The number of nodes to wait for.")
  private int nodeCount;

  @Option(
      names = "--split-keys",
      paramLabel = "FILE",
      description = "The region boundaries, one hex key per line. Default: one region.")
  private @Nullable Path splitKeysFile;

  @Override
  protected void execute() {
    var initialization =
        new ClusterInitialization(
            nodeCount, splitKeysFile == null ? List.of() : SplitKeys.readFile(splitKeysFile));
    sendUntilServing(initialization::sendRequest);
  }
}

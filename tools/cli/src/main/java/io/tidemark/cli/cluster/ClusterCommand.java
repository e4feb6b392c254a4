package io.tidemark.cli.cluster;

import picocli.CommandLine.Command;

/** The {@code cluster} command group. */
@Command(
    name = "cluster",
    description = "Start, inspect and stop the processes of a cluster on this machine.",
    subcommands = {
      ClusterUpCommand.class,
      ClusterStatusCommand.class,
      StartProcessCommand.class,
      StopProcessCommand.class,
      ClusterDownCommand.class,
      ClusterInitializeCommand.class,
      ClusterVersionCommand.class
    })
public final class ClusterCommand {}

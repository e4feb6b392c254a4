package io.tidemark.cli.node;

import picocli.CommandLine.Command;

/** The {@code node} command group. */
@Command(
    name = "node",
    description = "List, drain and remove storage nodes. A new node joins by itself.",
    subcommands = {
      ListNodesCommand.class,
      WaitForNodesCommand.class,
      CheckNodeStopCommand.class,
      DrainNodeCommand.class,
      RemoveNodeCommand.class
    })
public final class NodeCommand {}

package io.tidemark.cli.server;

import picocli.CommandLine.Command;

/** The {@code server} command group. */
@Command(
    name = "server",
    description = "Run one server process in the foreground. With --json, it logs JSON Lines.",
    subcommands = {
      PlacementServerCommand.class,
      NodeServerCommand.class,
      AgentServerCommand.class,
      MetadataServerCommand.class,
      CompactorServerCommand.class,
      CoordinatorServerCommand.class,
    })
public final class ServerCommand {}

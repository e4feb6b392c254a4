package io.tidemark.cli.standby;

import picocli.CommandLine.Command;

/** The {@code standby} command group. */
@Command(
    name = "standby",
    description = "Keep a second cluster close behind a backup, and promote it.",
    subcommands = {
      StandbyStartCommand.class,
      StandbyStatusCommand.class,
      StandbyWaitCommand.class,
      StandbyPromoteCommand.class,
      StandbyStopCommand.class
    })
public final class StandbyCommand {}

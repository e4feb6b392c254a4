package io.tidemark.cli.group;

import picocli.CommandLine.Command;

/** The {@code group} command group. */
@Command(
    name = "group",
    description = "Inspect replication groups, transfer their leadership, or override a wait.",
    subcommands = {
      ListGroupsCommand.class,
      DescribeGroupCommand.class,
      TransferLeaderCommand.class,
      OverrideGroupCommand.class
    })
public final class GroupCommand {}

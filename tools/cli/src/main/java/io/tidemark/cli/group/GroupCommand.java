package io.tidemark.cli.group;

import picocli.CommandLine.Command;

/** The {@code group} command group. */
@Command(
    name = "group",
    description = "Inspect replication groups and transfer their leadership.",
    subcommands = {
      ListGroupsCommand.class,
      DescribeGroupCommand.class,
      TransferLeaderCommand.class
    })
public final class GroupCommand {}

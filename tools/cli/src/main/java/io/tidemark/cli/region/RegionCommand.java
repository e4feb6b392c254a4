package io.tidemark.cli.region;

import picocli.CommandLine.Command;

/** The {@code region} command group. */
@Command(
    name = "region",
    description = "List, split, merge and move regions.",
    subcommands = {
      ListRegionsCommand.class,
      SplitRegionCommand.class,
      MergeRegionsCommand.class,
      MoveRegionCommand.class
    })
public final class RegionCommand {}

package io.tidemark.cli.metadata;

import picocli.CommandLine.Command;

/** The {@code metadata} command group. */
@Command(
    name = "metadata",
    description = "Inspect and recover the metadata servers.",
    subcommands = {
      MetadataStatusCommand.class,
      MetadataOverrideCommand.class,
      MetadataRebuildCommand.class
    })
public final class MetadataCommand {}

package io.tidemark.cli.kv;

import picocli.CommandLine.Command;

/** The {@code kv} command group. */
@Command(
    name = "kv",
    description = "Read and write keys.",
    subcommands = {
      GetCommand.class,
      PutCommand.class,
      DeleteCommand.class,
      ApplyCommand.class,
      OutcomeCommand.class,
      ScanCommand.class,
      ChecksumCommand.class
    })
public final class KvCommand {}

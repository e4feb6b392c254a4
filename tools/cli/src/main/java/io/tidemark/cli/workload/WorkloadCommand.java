package io.tidemark.cli.workload;

import picocli.CommandLine.Command;

/** The {@code workload} command group. */
@Command(
    name = "workload",
    description = "Generate load on a cluster.",
    subcommands = {
      LedgerCommand.class,
      BulkCommand.class,
      ChurnCommand.class,
      HistoryChecksumCommand.class
    })
public final class WorkloadCommand {}

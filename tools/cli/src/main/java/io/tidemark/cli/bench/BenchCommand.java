package io.tidemark.cli.bench;

import picocli.CommandLine.Command;

/** The {@code bench} command group. */
@Command(
    name = "bench",
    description = "Run self-contained benchmarks that check their own answers.",
    subcommands = {
      LagCommand.class,
      RestoreBenchmarkCommand.class,
      RollbackBenchmarkCommand.class,
      GenerateBackupCommand.class,
      GenerateSnapshotCommand.class,
      AdvancerCommand.class,
      CompactCommand.class,
      RetentionCommand.class,
      StorageProxyCommand.class,
    })
public final class BenchCommand {}

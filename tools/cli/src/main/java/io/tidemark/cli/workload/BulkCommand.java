package io.tidemark.cli.workload;

import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.option.ClusterOption;
import io.tidemark.cli.option.RangeOptions;
import io.tidemark.runtime.concurrent.PeriodicTask;
import io.tidemark.testkit.workload.BulkWorkload;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code workload bulk}. */
@Command(
    name = "bulk",
    description = "Fill the ledger as fast as possible, with payments of up to 4,000 writes.",
    footer = "  tidemark workload bulk --writes 100000000")
final class BulkCommand extends BaseCommand {
  record BulkResult(long committedWrites) {}

  @Mixin private ClusterOption cluster;

  @Option(
      names = "--writes",
      required = true,
      paramLabel = "N",
      description = "How many writes to commit, rounded up to whole payments.")
  private long writeCount;

  @Mixin private RangeOptions ranges;

  @Override
  protected void execute() {
    var workload = new BulkWorkload(cluster.loadConfig(), writeCount);
    try (var _ =
        PeriodicTask.start(
            "progress",
            LedgerCommand.PROGRESS_INTERVAL,
            () -> printProgress(formatProgress(workload)))) {
      workload.runPayments(ranges.getRanges());
    }
    printResult(new BulkResult(workload.getCommittedWrites()), formatProgress(workload));
  }

  private static String formatProgress(BulkWorkload workload) {
    return workload.getCommittedWrites() + " writes committed";
  }
}

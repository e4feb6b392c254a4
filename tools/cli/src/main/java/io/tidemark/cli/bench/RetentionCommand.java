package io.tidemark.cli.bench;

import io.tidemark.cli.command.BaseCommand;
import io.tidemark.testkit.bench.retention.RetentionSimulation;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code bench retention}. */
@Command(
    name = "retention",
    description = {
      "Simulate weeks of maintenance, and estimate the size and the cost of a backup.",
      "Runs the compactor's decisions on real manifests of files that have no content."
    },
    footer = "  tidemark bench retention --data-bytes 2000000000000 --rate 20000 --retention 14d")
final class RetentionCommand extends BaseCommand {
  private static final double TERABYTE = 1e12;

  @Option(
      names = "--data-bytes",
      paramLabel = "BYTES",
      description = "The size of the live keys and values. Default: 40 TB.")
  private long dataBytes = 40_000_000_000_000L;

  @Option(
      names = "--rate",
      paramLabel = "WRITES_PER_S",
      description = "Writes of 200 bytes a second. Default: ${DEFAULT-VALUE}.")
  private long rate = 400_000;

  @Option(
      names = "--compression-ratio",
      paramLabel = "RATIO",
      description = "Keys and values, divided by their stored size. Default: ${DEFAULT-VALUE}.")
  private double compressionRatio = 2;

  @Option(
      names = "--retention",
      paramLabel = "DURATION",
      description = "The task's retention. Default: 35d.")
  private Duration retention = Duration.ofDays(35);

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      description = "The simulated time. Default: 58d.")
  private Duration duration = Duration.ofDays(58);

  @Option(
      names = "--snapshot-rate",
      paramLabel = "BYTES_PER_S",
      description =
          "The keys and values that all compactors merge into a snapshot. Default: ${DEFAULT-VALUE}.")
  private long snapshotRate = 700_000_000;

  @Option(
      names = "--check-rate",
      paramLabel = "BYTES_PER_S",
      description =
          "The stored bytes that a compactor checks before a delete. Default: ${DEFAULT-VALUE}.")
  private long checkRate = 1_000_000_000;

  @Override
  protected void execute() {
    RetentionSimulation.Result result =
        new RetentionSimulation(
                dataBytes, rate, compressionRatio, retention, duration, snapshotRate, checkRate)
            .runSimulation(this::printProgress);
    printResult(
        result,
        """
        All figures are simulated, and exclude segments.
        Storage:        %.1f TB on average, at most %.1f TB in %,d objects and %d snapshots
        Window:         at least %.2f days
        Restore reads:  %.2f snapshots for the latest time, %.2f for any; the final plan has %.2f
        Each month:     %.1f TB written, %.1f TB read, %,d PUT and LIST requests, %,d GET requests
        Monthly cost:   $%,d for storage and $%,d for requests, at the prices of S3 Standard
        Structure:      verified with %,d requests"""
            .formatted(
                result.meanBytes() / TERABYTE,
                result.peakBytes() / TERABYTE,
                result.peakObjectCount(),
                result.peakSnapshotCount(),
                result.minWindowDays(),
                result.maxLatestReadRatio(),
                result.maxReadRatio(),
                result.plannedReadRatio(),
                result.writtenBytesPerMonth() / TERABYTE,
                result.readBytesPerMonth() / TERABYTE,
                result.writeRequestsPerMonth(),
                result.readRequestsPerMonth(),
                result.storageDollarsPerMonth(),
                result.requestDollarsPerMonth(),
                result.verifyRequests()));
  }
}

package io.tidemark.cli.bench;

import io.tidemark.cli.workload.SeedOption;
import io.tidemark.testkit.restore.LedgerBackupGenerator;
import io.tidemark.testkit.workload.LoadProfile;
import java.time.Duration;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The simulated cluster of a generated backup. */
final class GeneratorOptions {
  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "The segments per flush interval of 250ms. Default: ${DEFAULT-VALUE}.")
  private int nodeCount = 300;

  @Option(
      names = "--regions",
      paramLabel = "R",
      description = "The regions that the footers report. Default: ${DEFAULT-VALUE}.")
  private int regionCount = 600_000;

  @Option(
      names = "--rate",
      paramLabel = "WRITES_PER_S",
      description = "The simulated write rate. Default: ${DEFAULT-VALUE}.")
  private int rate = 400_000;

  @Mixin private SeedOption seed;

  LedgerBackupGenerator createGenerator(Duration duration) {
    var load = new LoadProfile(rate, Duration.ZERO, duration, /* stepFactor= */ 1);
    return new LedgerBackupGenerator(nodeCount, regionCount, load, seed.getSeed());
  }
}

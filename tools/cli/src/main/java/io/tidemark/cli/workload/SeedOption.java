package io.tidemark.cli.workload;

import java.util.random.RandomGenerator;
import picocli.CommandLine.Option;

/** The {@code --seed} option. */
public final class SeedOption {
  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "The seed of all random choices. Default: a random seed.")
  private long seed = RandomGenerator.getDefault().nextInt(Integer.MAX_VALUE);

  public long getSeed() {
    return seed;
  }
}

package io.tidemark.cli.bench;

import io.tidemark.api.TidemarkException;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.workload.SeedOption;
import io.tidemark.testkit.demo.Demo;
import io.tidemark.testkit.demo.DemoResult;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code demo}. */
@Command(
    name = "demo",
    description = {
      "Back up payments through two crashes, then restore them into a new cluster and promote a standby.",
      "Starts and removes everything that it needs. Exits with status 0 only if both equal the clients' own record."
    },
    footer = {"  tidemark demo", "  tidemark demo --directory ./demo --json"})
public final class DemoCommand extends BaseCommand {
  @Mixin private WorkingDirectoryOption directory;
  @Mixin private SeedOption seed;

  @Override
  protected void execute() throws IOException, InterruptedException {
    DemoResult result =
        directory.runInDirectory(new Demo(seed.getSeed(), this::printProgress)::runDemo);
    printResult(
        result,
        """
        Clients' record:  %s
        Restored cluster: %s
        The restore of %d keys is %s. The largest lag was %.1f s.
        The standby is %s. Its promotion took %.1f s.\
        """
            .formatted(
                result.expectedChecksum(),
                result.restoredChecksum(),
                result.keyCount(),
                result.restoreExact() ? "exact" : "WRONG",
                result.lag().lagMaxSeconds(),
                result.promotion().promotionExact() ? "exact" : "WRONG",
                result.promotion().promotionSeconds()));
    if (!result.promotion().promotionExact()) {
      throw new TidemarkException(
          "the promoted standby differs from the clients' record, or refuses writes");
    }
    if (!result.restoreExact()) {
      throw new TidemarkException(
          "the restored cluster has checksum %s, but the clients' record has %s"
              .formatted(result.restoredChecksum(), result.expectedChecksum()));
    }
  }
}

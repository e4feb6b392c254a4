package io.tidemark.cli.bench;

import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.workload.SeedOption;
import io.tidemark.testkit.storage.StorageProxy;
import java.time.Duration;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code bench storage-proxy}. */
@Command(
    name = "storage-proxy",
    description = {
      "Add the latency and errors of cloud storage to a test S3 server.",
      "Prints a loopback URL that forwards to AWS_ENDPOINT_URL with this command's credentials."
          + " PUTs take 100 ms at the median and 500 ms at p99, and 1%% of requests fail."
    },
    footer = "  tidemark bench storage-proxy --duration 10m > proxy.url &")
final class StorageProxyCommand extends BaseCommand {
  @Option(
      names = "--duration",
      required = true,
      paramLabel = "DURATION",
      description = "How long to serve.")
  private Duration duration;

  @Mixin private SeedOption seed;

  @Override
  protected void execute() throws InterruptedException {
    try (var proxy = new StorageProxy(System.getenv())) {
      proxy.emulateCloudStorage(seed.getSeed());
      String url = proxy.openEndpoint("cluster");
      printResult(Map.of("endpoint_url", url), url);
      Thread.sleep(duration);
    }
  }
}

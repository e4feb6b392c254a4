package io.tidemark.cli.task;

import java.time.Duration;
import picocli.CommandLine.Option;

/** The {@code --timeout} option of commands that retry through an owner change or an outage. */
final class RetryTimeoutOption {
  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "60s",
      description = "How long to retry through an owner change or an outage. Default: 60s.")
  private Duration timeout;

  Duration getTimeout() {
    return timeout;
  }
}

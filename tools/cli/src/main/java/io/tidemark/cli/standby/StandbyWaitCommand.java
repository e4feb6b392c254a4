package io.tidemark.cli.standby;

import io.tidemark.api.Timestamps;
import io.tidemark.cli.option.TimestampConverter;
import io.tidemark.cli.option.UntilConverter;
import io.tidemark.restore.standby.StandbyDriver;
import io.tidemark.runtime.text.JsonTimestamp;
import java.time.Duration;
import java.util.OptionalLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code standby wait}. */
@Command(
    name = "wait",
    description = "Wait until the standby has applied a time.",
    footer = "  tidemark standby wait --cluster standby.toml --until now --timeout 30s")
final class StandbyWaitCommand extends StandbyClusterCommand {
  private record Result(@JsonTimestamp long appliedTs) {}

  @Option(
      names = "--until",
      required = true,
      paramLabel = "TS|now",
      converter = UntilConverter.class,
      description = "The cluster's current time, or " + TimestampConverter.FORMATS + ".")
  private OptionalLong untilTs;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "10m",
      description = "How long to wait. Default: 10m.")
  private Duration timeout;

  @Override
  void executeWithDriver(StandbyDriver driver) {
    long appliedTs = driver.awaitAppliedTs(untilTs.orElseGet(driver::fetchTimestamp), timeout);
    printResult(
        new Result(appliedTs),
        "The standby has applied %s.".formatted(Timestamps.format(appliedTs)));
  }
}

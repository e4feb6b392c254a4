package io.tidemark.cli.standby;

import io.tidemark.registry.standby.StandbyRecord;
import io.tidemark.restore.standby.StandbyDriver;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code standby stop}. */
@Command(
    name = "stop",
    description =
        "Erase the standby's ranges, and release its hold on the backup. Without --yes, only print what would happen.",
    footer = "  tidemark standby stop --cluster standby.toml --yes")
final class StandbyStopCommand extends StandbyClusterCommand {
  private record Result(int stoppedCount, boolean dryRun) {}

  @Option(names = "--yes", description = "Erase the ranges.")
  private boolean isConfirmed;

  @Override
  void executeWithDriver(StandbyDriver driver) {
    Optional<StandbyRecord> record = driver.stopStandby(!isConfirmed);
    String format =
        isConfirmed
            ? "Stopped the standby of task '%s', and erased ranges %s."
            : "Dry run; add --yes to stop the standby of task '%s' and erase ranges %s.";
    printResult(
        new Result(record.isPresent() ? 1 : 0, !isConfirmed),
        record
            .map(StandbyRecord::spec)
            .map(spec -> format.formatted(spec.task(), spec.ranges()))
            .orElse("There is no standby to stop."));
  }
}

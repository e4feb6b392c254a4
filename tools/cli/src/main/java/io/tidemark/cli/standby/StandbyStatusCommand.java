package io.tidemark.cli.standby;

import io.tidemark.api.Timestamps;
import io.tidemark.registry.standby.StandbyRecord;
import io.tidemark.registry.standby.StandbyStatus;
import io.tidemark.restore.standby.StandbyDriver;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;

/** {@code standby status}. */
@Command(
    name = "status",
    description = "Print the standby's state, its applied time and what holds it back.",
    footer = "  tidemark standby status --cluster standby.toml --json")
final class StandbyStatusCommand extends StandbyClusterCommand {
  @Override
  void executeWithDriver(StandbyDriver driver) {
    StandbyStatus status = driver.readStatus();
    List<String> lines = new ArrayList<>();
    lines.add("State:    " + status.state().name().toLowerCase(Locale.ROOT));
    lines.add(
        "Backup:   task %s, incarnation %s, in %s"
            .formatted(status.task(), status.incarnation(), status.storageUrl()));
    if (status.appliedTs() != null) {
      lines.add("Applied:  " + Timestamps.format(status.appliedTs()));
    }
    if (status.state() != StandbyStatus.State.PROMOTED) {
      lines.add(
          "Lag:      %.1f s".formatted(status.lagSeconds())
              + (status.delaySeconds() == 0
                  ? ""
                  : ", with a delay of %.0f s".formatted(status.delaySeconds())));
    }
    for (StandbyRecord.Blocker blocker : status.blockers()) {
      lines.add(
          "Blocker:  %s%s: %s"
              .formatted(
                  blocker.reason().name().toLowerCase(Locale.ROOT),
                  blocker.node() == null ? "" : " on " + blocker.node(),
                  blocker.detail()));
    }
    printResult(status, String.join("\n", lines));
  }
}

package io.tidemark.cli.task;

import io.tidemark.api.TaskName;
import io.tidemark.api.Timestamps;
import io.tidemark.cli.option.TimestampConverter;
import io.tidemark.cli.option.UntilConverter;
import io.tidemark.coordinator.client.TaskAdminClient;
import io.tidemark.runtime.text.JsonTimestamp;
import java.time.Duration;
import java.util.OptionalLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code task wait}. */
@Command(
    name = "wait",
    description = "Request an immediate flush, and wait until a time is restorable.",
    footer = {
      "  tidemark task wait payments --until now",
      "  tidemark task wait payments --until 2027-01-08T02:00:00Z --timeout 30s"
    })
final class TaskWaitCommand extends NamedTaskCommand {
  private record Result(String name, @JsonTimestamp long checkpointTs) {}

  private record AnyResult(String name, @JsonTimestamp long checkpointTs, String storageUrl) {}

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

  @Option(
      names = "--any",
      description =
          "Wait for the first destination, instead of every one. A recovery from another destination can then still lose that time.")
  private boolean acceptsAny;

  @Override
  void executeOnTask(TaskAdminClient client, TaskName name) {
    if (acceptsAny) {
      TaskAdminClient.PollResult first = client.waitForAnyCheckpoint(name, untilTs, timeout);
      printResult(
          new AnyResult(name.value(), first.checkpointTs(), first.storageUrl()),
          "Task %s is restorable up to %s from %s."
              .formatted(name, Timestamps.format(first.checkpointTs()), first.storageUrl()));
      return;
    }
    long checkpointTs = client.waitForCheckpoint(name, untilTs, timeout);
    printResult(
        new Result(name.value(), checkpointTs),
        "Task %s is restorable up to %s.".formatted(name, Timestamps.format(checkpointTs)));
  }
}

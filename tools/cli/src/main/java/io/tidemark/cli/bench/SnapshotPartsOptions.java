package io.tidemark.cli.bench;

import io.tidemark.api.TaskName;
import io.tidemark.cli.option.TimestampConverter;
import io.tidemark.testkit.restore.GeneratedSnapshot;
import picocli.CommandLine.Option;

/** Names a snapshot that is generated in parts. */
final class SnapshotPartsOptions {
  @Option(
      names = "--start-ts",
      required = true,
      paramLabel = "TS",
      converter = TimestampConverter.class,
      description = "The time of the snapshot that 'bench generate-snapshot' writes.")
  private long snapshotTs;

  @Option(
      names = "--parts",
      required = true,
      paramLabel = "N",
      description = "The number of its parts.")
  private int partCount;

  GeneratedSnapshot toSnapshot(TaskName task) {
    return new GeneratedSnapshot(task, snapshotTs, partCount);
  }
}

package io.tidemark.cli.kv;

import io.tidemark.cli.option.TimestampConverter;
import io.tidemark.client.Snapshot;
import io.tidemark.client.TidemarkClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --at} option. */
final class ReadTimeOption {
  @Option(
      names = "--at",
      paramLabel = "TS",
      converter = TimestampConverter.class,
      description = "The time to read at: " + TimestampConverter.FORMATS + ". Default: now.")
  private @Nullable Long timestamp;

  Snapshot openSnapshot(TidemarkClient client) {
    return timestamp == null ? client.openSnapshot() : client.openSnapshot(timestamp);
  }
}

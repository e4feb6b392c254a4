package io.tidemark.cli.kv;

import io.tidemark.api.KeyRanges;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.Timestamps;
import io.tidemark.cli.option.RangeOptions;
import io.tidemark.client.Snapshot;
import io.tidemark.client.TidemarkClient;
import io.tidemark.runtime.text.JsonTimestamp;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code kv checksum}. */
@Command(
    name = "checksum",
    description = "Print a digest of the state, as restore does for the same time and ranges.",
    footer = {"  tidemark kv checksum", "  tidemark kv checksum --prefix user/ --at -1m --json"})
final class ChecksumCommand extends ClientCommand {
  @Mixin private ReadTimeOption at;
  @Mixin private RangeOptions rangeOptions;

  @Override
  void executeWithClient(TidemarkClient client) {
    record Result(String checksum, long keyCount, @JsonTimestamp long readTs) {}
    KeyRanges ranges = rangeOptions.getRanges();
    Snapshot snapshot = at.openSnapshot(client);
    StateChecksum checksum = snapshot.computeChecksum(ranges);
    printResult(
        new Result(checksum.toString(), checksum.keyCount(), snapshot.getTimestamp()),
        "%s  %d keys at %s"
            .formatted(checksum, checksum.keyCount(), Timestamps.format(snapshot.getTimestamp())));
  }
}

package io.tidemark.cli.kv;

import io.tidemark.api.KeyRanges;
import io.tidemark.cli.command.JsonLines;
import io.tidemark.cli.option.Encoding;
import io.tidemark.cli.option.RangeOptions;
import io.tidemark.client.KeyValue;
import io.tidemark.client.TidemarkClient;
import java.util.Iterator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code kv scan}. */
@Command(
    name = "scan",
    description = "Print keys and values as JSON Lines, in key order.",
    footer = {"  tidemark kv scan --prefix user/", "  tidemark kv scan --range a..m --at -1m"})
final class ScanCommand extends ClientCommand {

  private static final int MAX_PENDING_BYTES = 64 << 10;

  @Mixin private ReadTimeOption at;
  @Mixin private RangeOptions rangeOptions;

  @Override
  void executeWithClient(TidemarkClient client) {
    Encoding encoding = rangeOptions.getEncoding();
    KeyRanges ranges = rangeOptions.getRanges();
    Iterator<KeyValue> pairs = at.openSnapshot(client).scan(ranges).iterator();
    var lines = new JsonLines(encoding, MAX_PENDING_BYTES);
    try {
      while (pairs.hasNext()) {
        KeyValue pair = pairs.next();
        lines.addPair(pair.key(), pair.value());
        if (lines.getSizeBytes() >= MAX_PENDING_BYTES) {
          printLines(lines);
        }
      }
    } finally {
      lines.drainLines(getOut());
    }
  }
}

package io.tidemark.cli.region;

import io.tidemark.api.Key;
import io.tidemark.client.admin.ClusterAdmin;
import picocli.CommandLine.Command;

/** {@code region split}. */
@Command(
    name = "split",
    description = "Split the region that contains KEY, so that a region starts at KEY.",
    footer = {
      "  tidemark region split account/5000",
      "  tidemark region split 80ff --encoding hex"
    })
final class SplitRegionCommand extends RegionChangeCommand {
  @Override
  boolean changeRegion(ClusterAdmin admin, Key key) {
    return admin.splitRegion(key);
  }

  @Override
  String describeOutcome(String key) {
    return "A region starts at '%s'.".formatted(key);
  }
}

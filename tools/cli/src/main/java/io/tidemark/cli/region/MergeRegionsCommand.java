package io.tidemark.cli.region;

import io.tidemark.api.Key;
import io.tidemark.client.admin.ClusterAdmin;
import picocli.CommandLine.Command;

/** {@code region merge}. */
@Command(
    name = "merge",
    description =
        "Merge the region that starts at KEY into the preceding region, first moving it to the group of that region if necessary.",
    footer = {"  tidemark region merge account/5000"})
final class MergeRegionsCommand extends RegionChangeCommand {
  @Override
  boolean changeRegion(ClusterAdmin admin, Key key) {
    return admin.mergeRegions(key);
  }

  @Override
  String describeOutcome(String key) {
    return "No region starts at '%s'.".formatted(key);
  }
}

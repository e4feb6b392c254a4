package io.tidemark.cli.region;

import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.client.admin.ClusterAdmin;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code region move}. */
@Command(
    name = "move",
    description = "Move the region that contains KEY to another replication group.",
    footer = {"  tidemark region move account/5000 --to-group 3"})
final class MoveRegionCommand extends RegionChangeCommand {
  @Option(
      names = "--to-group",
      required = true,
      paramLabel = "GROUP",
      description = "The target group, as shown by 'group list'.")
  private GroupId targetGroup;

  @Override
  boolean changeRegion(ClusterAdmin admin, Key key) {
    return admin.moveRegion(key, targetGroup);
  }

  @Override
  String describeOutcome(String key) {
    return "Group %s holds the region that contains '%s'.".formatted(targetGroup, key);
  }
}

package io.tidemark.cli.group;

import io.tidemark.api.GroupId;
import io.tidemark.api.Timestamps;
import io.tidemark.api.proto.DescribeGroupResponse;
import io.tidemark.cli.command.AdminCommand;
import io.tidemark.cli.command.TextTable;
import io.tidemark.client.admin.ClusterAdmin;
import io.tidemark.runtime.text.JsonTimestamp;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code group describe}. */
@Command(
    name = "describe",
    description = "Show a group's timestamps, changelog offsets, stream cursors and lock count.",
    footer = "  tidemark group describe 3")
final class DescribeGroupCommand extends AdminCommand {
  @Mixin private GroupParameter groupParameter;

  record Result(
      int group,
      List<String> replicas,
      int regionCount,
      int lockCount,
      @JsonTimestamp long closedTs,
      @JsonTimestamp long retentionTs,
      long changelogFirstOffset,
      long changelogNextOffset,
      Map<String, Long> streamCursors) {
    String formatText() {
      var table = new TextTable("FIELD", "VALUE");
      table.addRow("group", group);
      table.addRow("replicas", String.join(",", replicas));
      table.addRow("regions", regionCount);
      table.addRow("locks", lockCount);
      table.addRow("closed_ts", Timestamps.format(closedTs));
      table.addRow("retention_ts", Timestamps.format(retentionTs));
      table.addRow(
          "changelog offsets", "[%d, %d)".formatted(changelogFirstOffset, changelogNextOffset));
      streamCursors.forEach(
          (incarnation, cursor) -> table.addRow("cursor of " + incarnation, cursor));
      return table.toString();
    }
  }

  @Override
  protected void executeWithAdmin(ClusterAdmin admin) {
    GroupId group = groupParameter.getListedGroup(admin);
    DescribeGroupResponse response = admin.describeGroup(group);
    var result =
        new Result(
            group.value(),
            List.copyOf(response.getReplicasList()),
            response.getRegionCount(),
            response.getLockCount(),
            response.getClosedTs(),
            response.getRetentionTs(),
            response.getChangelogFirstOffset(),
            response.getChangelogNextOffset(),
            response.getStreamCursorsMap());
    printResult(result, result.formatText());
  }
}

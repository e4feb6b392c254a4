package io.tidemark.cli.region;

import io.tidemark.cli.command.AdminCommand;
import io.tidemark.cli.command.TextTable;
import io.tidemark.cli.option.Encoding;
import io.tidemark.cli.option.RangeOptions;
import io.tidemark.client.admin.ClusterAdmin;
import io.tidemark.client.admin.RegionLocation;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code region list}. */
@Command(
    name = "list",
    description =
        "List regions in key order, with their groups and leaders. An empty key is an unbounded side.",
    footer = {"  tidemark region list", "  tidemark region list --prefix account/ --json"})
final class ListRegionsCommand extends AdminCommand {
  @Mixin private RangeOptions rangeOptions;

  record Region(String startKey, String endKey, int group, String leader) {}

  record Result(List<Region> regions) {}

  @Override
  protected void executeWithAdmin(ClusterAdmin admin) {
    List<Region> regions =
        admin.listRegions(rangeOptions.getRanges()).stream().map(this::toRegion).toList();
    var table = new TextTable("RANGE", "GROUP", "LEADER");
    for (Region region : regions) {
      table.addRow(region.startKey() + ".." + region.endKey(), region.group(), region.leader());
    }
    printResult(new Result(regions), table.toString());
  }

  private Region toRegion(RegionLocation location) {
    Encoding encoding = rangeOptions.getEncoding();
    return new Region(
        encoding.formatKey(location.range().startKey()),
        encoding.formatKey(location.range().endKey()),
        location.group().value(),
        location.leader());
  }
}

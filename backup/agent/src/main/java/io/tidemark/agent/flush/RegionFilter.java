package io.tidemark.agent.flush;

import com.google.common.collect.Lists;
import io.tidemark.api.GroupId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.RegionSet;
import io.tidemark.api.feed.Watermark;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Removes the regions outside a task's ranges from watermarks, so that the size of its reports and
 * footers does not depend on the rest of the cluster. Omitting a region only weakens a watermark.
 * Each result is derived from the previous one, which keeps deltas cheap. Not thread-safe.
 */
final class RegionFilter {
  private record Selection(RegionSet allRegions, RegionSet taskRegions) {
    static final Selection EMPTY = new Selection(RegionSet.EMPTY, RegionSet.EMPTY);
  }

  private final KeyRanges taskRanges;
  private final Map<GroupId, Selection> selections = new HashMap<>();

  RegionFilter(KeyRanges taskRanges) {
    this.taskRanges = taskRanges;
  }

  /** Filters the watermarks of one flush. */
  List<Watermark> filterWatermarks(List<Watermark> watermarks) {
    if (taskRanges.equals(KeyRanges.ALL)) {
      return watermarks;
    }
    selections.keySet().retainAll(Lists.transform(watermarks, Watermark::group));
    return watermarks.stream().map(this::filterWatermark).toList();
  }

  private Watermark filterWatermark(Watermark watermark) {
    Selection previous = selections.getOrDefault(watermark.group(), Selection.EMPTY);
    RegionSet.Difference change = watermark.regions().diffFrom(previous.allRegions());
    var taskChange =
        new RegionSet.Difference(filterRegions(change.removed()), filterRegions(change.added()));
    RegionSet taskRegions = previous.taskRegions().apply(taskChange);
    selections.put(watermark.group(), new Selection(watermark.regions(), taskRegions));
    return watermark.withRegions(taskRegions);
  }

  private List<KeyRange> filterRegions(List<KeyRange> regions) {
    return regions.stream().filter(taskRanges::overlaps).toList();
  }
}

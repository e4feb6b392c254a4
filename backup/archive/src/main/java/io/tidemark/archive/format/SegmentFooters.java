package io.tidemark.archive.format;

import io.tidemark.api.GroupId;
import io.tidemark.api.feed.Lineage;
import io.tidemark.archive.proto.SegmentFooter;
import java.util.HashMap;
import java.util.Map;

/** Queries of a {@link SegmentFooter}. */
public final class SegmentFooters {
  private SegmentFooters() {}

  /** Returns the lineages of a segment's records. They need no parent, even in a delta report. */
  public static Map<GroupId, Lineage> getLineages(SegmentFooter footer) {
    Map<GroupId, Lineage> lineages = new HashMap<>();
    footer
        .getLineagesMap()
        .forEach(
            (group, lineage) -> lineages.put(new GroupId(group), Lineage.fromMessage(lineage)));
    footer
        .getReport()
        .getStreamsList()
        .forEach(
            stream ->
                lineages.put(
                    new GroupId(stream.getGroup()), Lineage.fromMessage(stream.getLineage())));
    return lineages;
  }
}

package io.tidemark.archive.format;

import io.tidemark.api.GroupId;
import io.tidemark.api.feed.Lineage;
import io.tidemark.api.proto.FinalWatermarkMessage;
import io.tidemark.api.proto.FlushReportMessage;
import io.tidemark.archive.proto.SegmentFooter;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;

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

  /**
   * Returns the latest time that the report of a segment adds anything about. The final watermark
   * of a released region can be later than the closed timestamp, which open locks hold back.
   */
  public static long findNewestReportedTs(FlushReportMessage report) {
    return report.getStreamsList().stream()
        .flatMapToLong(
            stream ->
                LongStream.concat(
                    LongStream.of(stream.getClosedTs(), stream.getRetentionTs()),
                    stream.getAddedReleasedRegionsList().stream()
                        .mapToLong(FinalWatermarkMessage::getResolvedTs)))
        .reduce(Long.MIN_VALUE, Math::max);
  }
}

package io.tidemark.agent.flush;

import io.tidemark.api.Change;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.Decision;
import io.tidemark.api.feed.OpenLock;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.archive.proto.SegmentFooter;
import java.util.List;

/**
 * The content of one log object. It is never sealed again: a retry uploads the same records with
 * the same report, because a fresher report would claim records that the segment lacks.
 *
 * @param sequence the position of the segment in its run, from 0
 * @param closedTs the highest closed timestamp of the run so far
 * @param changes the task's records within the footer's intervals, in storage order
 * @param locks the open locks that the report has passed, unless an earlier segment holds them
 * @param decisions those of {@code changes}
 */
public record Segment(
    String node,
    long runId,
    long sequence,
    long closedTs,
    List<Change> changes,
    List<OpenLock> locks,
    List<Decision> decisions,
    SegmentFooter footer) {
  /** Returns a name that sorts by cluster time, so that a node's clock cannot reorder the log. */
  public String getObjectName(BackupLayout layout) {
    return layout.getSegmentName(Timestamps.toInstant(closedTs), node, runId, sequence);
  }

  public byte[] encodeObject(BlockFileWriter writer) {
    changes.forEach(writer::addChange);
    return writer.sealSegment(footer, locks, decisions).content();
  }
}

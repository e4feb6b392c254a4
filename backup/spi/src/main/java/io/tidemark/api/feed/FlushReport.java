package io.tidemark.api.feed;

import io.tidemark.api.IncarnationId;
import java.util.List;

/**
 * A permanent fact about one incarnation: what one node has made durable in backup storage. Losing,
 * duplicating or reordering reports can delay a checkpoint but cannot make it wrong.
 *
 * @param runId a random number that is new whenever {@code sequence} starts over
 * @param sequence increases within a run; {@code runId} and {@code sequence} identify the contents
 * @param streams at most one entry for each group
 */
public record FlushReport(
    IncarnationId incarnation, String node, long runId, long sequence, List<StreamFlush> streams) {
  public FlushReport {
    streams = List.copyOf(streams);
  }
}

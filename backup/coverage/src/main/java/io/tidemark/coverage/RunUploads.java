package io.tidemark.coverage;

import com.google.common.collect.ImmutableList;
import io.tidemark.api.feed.FlushReport;
import io.tidemark.api.proto.SegmentReference;
import java.util.List;
import java.util.Optional;

/**
 * What one run of an agent has uploaded. It is complete by itself, so an owner may skip any number
 * of earlier ones.
 *
 * @param segments consecutive segments that end with the newest stored one. They include those
 *     whose footers encode {@code report}. Never empty.
 * @param report the newest report of the run; empty until its first flush is stored
 */
public record RunUploads(
    String node, long runId, List<SegmentReference> segments, Optional<FlushReport> report) {
  public RunUploads {
    segments = ImmutableList.copyOf(segments);
  }

  /** Returns the sequence of the newest segment. */
  public long getLastSequence() {
    return segments.getLast().getSequence();
  }

  /** Returns the segments whose sequence is at least {@code firstSequence}. */
  public List<SegmentReference> listSegmentsFrom(long firstSequence) {
    long skippedCount = firstSequence - segments.getFirst().getSequence();
    return segments.subList(Math.clamp(skippedCount, 0, segments.size()), segments.size());
  }
}

package io.tidemark.agent.flush;

import io.tidemark.api.GroupId;
import io.tidemark.api.feed.FlushReport;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.api.proto.SegmentReference;
import io.tidemark.api.proto.UploadFeedback;
import io.tidemark.archive.proto.SegmentFooter;
import io.tidemark.archive.proto.StreamInterval;
import io.tidemark.coverage.RunUploads;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The stored segments of one run that an owner may still have to find, and that owner's verdict on
 * the run. It has no threads, clock or I/O. Thread-safe.
 *
 * <p>Invariant: a segment stays listed until the checkpoint object records all of its offsets and
 * the newest report can be decoded without its footer.
 */
public final class UnconfirmedUploads {
  /** Bounds the memory while no owner records offsets. The next run uploads those records again. */
  private static final int MAX_SEGMENT_COUNT = 4096;

  private record SealedSegment(SegmentReference.Builder reference, boolean hasFullReport) {}

  private final String node;
  private final long runId;
  private final Map<Integer, Long> resumeOffsets;
  private final Map<Integer, Long> recordedOffsets = new HashMap<>();
  private final Deque<SealedSegment> sealedSegments = new ArrayDeque<>();
  private final Deque<SegmentReference> storedSegments = new ArrayDeque<>();
  private Optional<FlushReport> newestReport = Optional.empty();
  private long fullReportSequence;
  private boolean isRejected;

  /**
   * Creates the ledger of a run.
   *
   * @param predecessor the ledger of the previous run of this process, or null
   */
  public UnconfirmedUploads(String node, long runId, @Nullable UnconfirmedUploads predecessor) {
    this.node = node;
    this.runId = runId;
    // The offsets of a rejected run no longer change.
    resumeOffsets =
        new HashMap<>(
            predecessor != null && predecessor.isRejected()
                ? predecessor.recordedOffsets
                : Map.of());
  }

  /**
   * Returns the offsets after which the run must resume a stream. After a rejection, those can end
   * below the committed cursor: an owner in another storage location can commit offsets that this
   * owner has not found. The published checkpoint still holds those records.
   */
  public synchronized OffsetRange limitStoredOffsets(GroupId group, OffsetRange committedOffsets) {
    Long resumeOffset = resumeOffsets.remove(group.value());
    return resumeOffset == null
        ? committedOffsets
        : new OffsetRange(
            committedOffsets.first(),
            Math.clamp(resumeOffset, committedOffsets.first(), committedOffsets.last()));
  }

  /** Records the next sealed segment. {@code objectName} is relative to the incarnation. */
  public synchronized void addSegment(Segment segment, String objectName) {
    var reference =
        SegmentReference.newBuilder().setSequence(segment.sequence()).setObjectName(objectName);
    SegmentFooter footer = segment.footer();
    for (StreamInterval interval : footer.getIntervalsList()) {
      reference
          .addIntervalsBuilder()
          .setGroup(interval.getGroup())
          .setFirstOffset(interval.getFirstOffset())
          .setLastOffset(interval.getLastOffset());
    }
    sealedSegments.add(
        new SealedSegment(
            reference, footer.hasReport() && !footer.getReport().hasParentSequence()));
  }

  /** Records which object holds a sealed segment. Call it before {@link #recordUpload}. */
  public synchronized void setObjectName(long sequence, String objectName) {
    sealedSegments.stream()
        .map(SealedSegment::reference)
        .filter(reference -> reference.getSequence() == sequence)
        .forEach(reference -> reference.setObjectName(objectName));
  }

  /** Records that the oldest sealed segment is stored, and returns the state to send to owners. */
  public synchronized RunUploads recordUpload(FlushRun.Progress progress) {
    SealedSegment segment = sealedSegments.remove();
    storedSegments.add(segment.reference().build());
    newestReport = progress.report().or(() -> newestReport);
    if (segment.hasFullReport()) {
      fullReportSequence = segment.reference().getSequence();
    }
    while (storedSegments.element().getSequence() < fullReportSequence
        && isRecorded(storedSegments.element())) {
      storedSegments.remove();
    }
    return new RunUploads(node, runId, List.copyOf(storedSegments), newestReport);
  }

  /** Applies {@code feedback}, and returns whether it newly rejects this run. */
  public synchronized boolean applyFeedback(UploadFeedback feedback) {
    if (isRejected) {
      return false;
    }
    recordedOffsets.putAll(feedback.getRecordedOffsetsMap());
    isRejected = feedback.hasRejectedRunId() && feedback.getRejectedRunId() == runId;
    return isRejected;
  }

  /** Returns whether an owner cannot use this run, which must then end at once. */
  public synchronized boolean isRejected() {
    return isRejected;
  }

  /** Returns whether the run may begin another flush. */
  public synchronized boolean acceptsFlush() {
    // Recorded segments stay listed only until the next full report.
    return !isRejected
        && (storedSegments.size() < MAX_SEGMENT_COUNT
            || storedSegments.stream().dropWhile(this::isRecorded).count() < MAX_SEGMENT_COUNT);
  }

  private boolean isRecorded(SegmentReference segment) {
    return segment.getIntervalsList().stream()
        .allMatch(
            interval ->
                interval.getLastOffset() <= recordedOffsets.getOrDefault(interval.getGroup(), 0L));
  }
}

package io.tidemark.coverage;

import com.google.common.collect.ImmutableList;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.feed.FlushReport;
import io.tidemark.api.proto.AgentUpdate;
import io.tidemark.api.proto.SegmentListMessage;
import io.tidemark.api.proto.SegmentReference;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Encodes {@link RunUploads} relative to the previous update of the same subscription. */
public final class UploadCodec {
  /** The longest time between two updates of a subscription. */
  public static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(1);

  private UploadCodec() {}

  /**
   * Encodes what {@code uploads} adds to {@code previous}, which is null at first.
   *
   * @param usesDeltas whether a report may be a delta from the report of {@code previous}
   */
  public static AgentUpdate.Builder encodeUploads(
      RunUploads uploads, @Nullable RunUploads previous, boolean usesDeltas) {
    RunUploads parent = findParent(previous, uploads.runId()).orElse(null);
    var update = AgentUpdate.newBuilder();
    List<SegmentReference> added =
        uploads.listSegmentsFrom(parent == null ? 0 : parent.getLastSequence() + 1);
    if (added.isEmpty()) {
      return update;
    }
    update
        .getSegmentsBuilder()
        .setNode(uploads.node())
        .setRunId(uploads.runId())
        .setFirstSequence(uploads.segments().getFirst().getSequence())
        .addAllAddedSegments(added);
    FlushReport parentReport = parent == null ? null : parent.report().orElse(null);
    uploads
        .report()
        .filter(report -> parentReport == null || report.sequence() != parentReport.sequence())
        .map(report -> ReportCodec.encodeReport(report, usesDeltas ? parentReport : null))
        .ifPresent(update::setReport);
    return update;
  }

  /**
   * Decodes {@code update}, or returns empty if it is a heartbeat.
   *
   * @throws InvalidInputException if the update is malformed or does not follow {@code previous}
   */
  public static Optional<RunUploads> decodeUploads(
      AgentUpdate update, @Nullable RunUploads previous) {
    if (!update.hasSegments()) {
      return Optional.empty();
    }
    Optional<FlushReport> report =
        update.hasReport()
            ? Optional.of(
                ReportCodec.decodeReport(
                    update.getReport(), previous == null ? null : previous.report().orElse(null)))
            : Optional.empty();

    SegmentListMessage list = update.getSegments();
    Optional<RunUploads> parent = findParent(previous, list.getRunId());
    List<SegmentReference> known =
        parent.map(uploads -> uploads.listSegmentsFrom(list.getFirstSequence())).orElse(List.of());
    List<SegmentReference> segments =
        ImmutableList.<SegmentReference>builderWithExpectedSize(
                known.size() + list.getAddedSegmentsCount())
            .addAll(known)
            .addAll(list.getAddedSegmentsList())
            .build();
    checkSequences(list, segments, known.size());
    return Optional.of(
        new RunUploads(
            list.getNode(),
            list.getRunId(),
            segments,
            report.or(() -> parent.flatMap(RunUploads::report))));
  }

  private static Optional<RunUploads> findParent(@Nullable RunUploads previous, long runId) {
    return Optional.ofNullable(previous).filter(uploads -> uploads.runId() == runId);
  }

  /** The first {@code knownCount} segments are consecutive, so only the last of them is checked. */
  private static void checkSequences(
      SegmentListMessage list, List<SegmentReference> segments, int knownCount) {
    for (int index = Math.max(0, knownCount - 1); index < Math.max(1, segments.size()); index++) {
      long expectedSequence = list.getFirstSequence() + index;
      if (segments.isEmpty() || segments.get(index).getSequence() != expectedSequence) {
        throw new InvalidInputException(
            "the update of node '%s' omits segment %d".formatted(list.getNode(), expectedSequence));
      }
    }
  }
}

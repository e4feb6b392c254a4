package io.tidemark.compactor;

import com.google.common.collect.Maps;
import io.tidemark.api.GroupId;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.Lineage;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.api.proto.StreamFlushMessage;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.format.LogObjects;
import io.tidemark.archive.format.SegmentFooters;
import io.tidemark.archive.proto.ReplayState;
import io.tidemark.archive.proto.SegmentFooter;
import io.tidemark.archive.storage.ObjectSummary;
import io.tidemark.coverage.ForkDetector;
import io.tidemark.restore.catalog.Backup;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * The limits that a published checkpoint sets for a proof, derived from every footer of the log.
 *
 * @param maxTs no later time can be proven
 * @param streams the first offset of each stream. A node can open the stream of an ended task again
 *     at a later offset, and its reports then prove nothing.
 * @param endPosition present after a fork. A later segment of any group can lack part of a
 *     transaction that an earlier one holds.
 */
record LogSurvey(long maxTs, Map<GroupId, OffsetRange> streams, Optional<String> endPosition) {
  private static final int MAX_CONCURRENT_READS = 64;

  static LogSurvey surveyLog(Backup backup) {
    BackupLayout layout = backup.layout();
    Map<GroupId, Long> firstOffsets = new HashMap<>();
    var forkDetector = new ForkDetector();
    ReplayState state = readReplayState(backup);
    state
        .getReportedIntervalsList()
        .forEach(
            stream -> firstOffsets.put(new GroupId(stream.getGroup()), stream.getFirstOffset()));
    state
        .getLineagesMap()
        .forEach(
            (group, lineage) ->
                forkDetector.recordLineage(new GroupId(group), Lineage.fromMessage(lineage)));
    long maxTs =
        Math.max(
            backup.getCompactedTs(), backup.window().getSnapshotsList().getLast().getSnapshotTs());
    try (Stream<SegmentFooter> footers = streamFooters(backup)) {
      for (Iterator<SegmentFooter> iterator = footers.iterator(); iterator.hasNext(); ) {
        SegmentFooter footer = iterator.next();
        SegmentFooters.getLineages(footer).forEach(forkDetector::recordLineage);
        for (StreamFlushMessage stream : footer.getReport().getStreamsList()) {
          firstOffsets.merge(new GroupId(stream.getGroup()), stream.getFirstOffset(), Math::min);
          maxTs = Math.max(maxTs, stream.getClosedTs());
          for (var released : stream.getAddedReleasedRegionsList()) {
            maxTs = Math.max(maxTs, released.getResolvedTs());
          }
        }
      }
    }
    return new LogSurvey(
        maxTs,
        Maps.transformValues(firstOffsets, offset -> new OffsetRange(offset, offset)),
        forkDetector
            .findFork()
            .map(
                fork ->
                    layout.getLogPosition(Timestamps.toInstant(fork.lastValidTs()).plusMillis(1))));
  }

  /** If the state is damaged, a proof needs the original segments, which the survey reads too. */
  private static ReplayState readReplayState(Backup backup) {
    try {
      return backup.window().getCompactedLogsCount() == 0
          ? ReplayState.getDefaultInstance()
          : backup.readReplayState(backup.window().getCompactedLogsList().getLast());
    } catch (DamagedObjectException _) {
      return ReplayState.getDefaultInstance();
    }
  }

  private static Stream<SegmentFooter> streamFooters(Backup backup) {
    return backup
        .store()
        .listObjects(backup.layout().getLogDirectory())
        .filter(object -> BackupLayout.isSegmentName(object.name()))
        .gather(
            Gatherers.mapConcurrent(MAX_CONCURRENT_READS, object -> readFooters(backup, object)))
        .flatMap(List::stream);
  }

  private static List<SegmentFooter> readFooters(Backup backup, ObjectSummary object) {
    try {
      return LogObjects.openSegments(
              backup.store(), object.name(), object.sizeBytes(), backup.encryption())
          .stream()
          .map(reader -> reader.getFooter().getSegment())
          .toList();
    } catch (DamagedObjectException _) {
      return List.of(); // The proof cannot use this object either.
    }
  }
}

package io.tidemark.compactor;

import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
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
import io.tidemark.archive.proto.StreamInterval;
import io.tidemark.catalog.Backup;
import io.tidemark.coverage.ForkDetector;
import io.tidemark.restore.proof.LogProof;
import io.tidemark.storage.ObjectSummary;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * The limits that a published checkpoint sets for a proof, derived from every footer of the log.
 *
 * @param problems the damaged segments, and the first gap in the log
 * @param maxTs no later time can be proven
 * @param streams the first offset of each stream. A node can open the stream of an ended task again
 *     at a later offset, and its reports then prove nothing.
 * @param storedOffsets the offsets of the intact segments and the compacted logs
 * @param lineages the longest lineages, or after a fork those of the checkpoint
 * @param forkBoundary present after a fork
 * @param uncheckedBoundary present if reports omit dependencies that could reveal an earlier fork
 */
record LogBounds(
    List<String> problems,
    long maxTs,
    Map<GroupId, OffsetRange> streams,
    Map<GroupId, RangeSet<Long>> storedOffsets,
    Map<GroupId, Lineage> lineages,
    Optional<ForkBoundary> forkBoundary,
    Optional<ForkBoundary> uncheckedBoundary) {
  private static final int MAX_CONCURRENT_READS = 64;

  private record Segment(String name, SegmentFooter footer) {}

  /** Returns the end of the snapshots and compacted logs, which was a published time. */
  static long getMaintainedTs(Backup backup) {
    return Math.max(
        backup.getCompactedTs(), backup.window().getSnapshotsList().getLast().getSnapshotTs());
  }

  static LogBounds surveyLog(Backup backup) {
    BackupLayout layout = backup.layout();
    Map<GroupId, Long> firstOffsets = new HashMap<>();
    var forkDetector = new ForkDetector();
    ReplayState state = readReplayState(backup);
    Map<GroupId, RangeSet<Long>> storedOffsets = new HashMap<>();
    addIntervals(storedOffsets, state.getStoredIntervalsList());
    state
        .getReportedIntervalsList()
        .forEach(
            stream -> firstOffsets.put(new GroupId(stream.getGroup()), stream.getFirstOffset()));
    state
        .getLineagesMap()
        .forEach(
            (group, lineage) ->
                forkDetector.recordLineage(new GroupId(group), Lineage.fromMessage(lineage)));
    Map<GroupId, Lineage> publishedLineages = backup.getPublication().lineages();
    publishedLineages.forEach(forkDetector::recordLineage);
    long maxTs = getMaintainedTs(backup);
    long lastRejoinTs = 0;
    Queue<String> problems = new ConcurrentLinkedQueue<>();
    var proof =
        new LogProof(
            layout.incarnation(),
            backup.readTaskRanges(),
            backup.getCompactedTs(),
            Map.of(),
            state);
    try (Stream<Segment> segments = streamSegments(backup, problems::add)) {
      for (Iterator<Segment> iterator = segments.iterator(); iterator.hasNext(); ) {
        Segment segment = iterator.next();
        SegmentFooter footer = segment.footer();
        if (segment.name().compareTo(state.getLastSegment()) > 0) {
          try {
            proof.addSegment(segment.name(), footer);
          } catch (DamagedObjectException e) {
            problems.add(String.valueOf(e.getMessage()));
          }
        }
        addIntervals(storedOffsets, footer.getIntervalsList());
        SegmentFooters.getLineages(footer).forEach(forkDetector::recordLineage);
        for (StreamFlushMessage stream : footer.getReport().getStreamsList()) {
          firstOffsets.merge(new GroupId(stream.getGroup()), stream.getFirstOffset(), Math::min);
          maxTs = Math.max(maxTs, stream.getClosedTs());
          lastRejoinTs = Math.max(lastRejoinTs, stream.getRejoinTs());
          for (var released : stream.getAddedReleasedRegionsList()) {
            maxTs = Math.max(maxTs, released.getResolvedTs());
          }
        }
      }
    }
    if (proof.hasOpenGap()) {
      problems.add(proof.describeMissingSegment());
    }
    // Reports list a dependency only after the announcement, when a proof may have passed its time.
    long announcedTs = lastRejoinTs;
    Optional<ForkDetector.Fork> fork =
        Stream.of(
                forkDetector.findFork(),
                proof.findFork().filter(found -> found.lastValidTs() < announcedTs))
            .flatMap(Optional::stream)
            .min(Comparator.comparingLong(ForkDetector.Fork::lastValidTs));
    long maxUncheckedTs = fork.map(ForkDetector.Fork::lastValidTs).orElse(Long.MAX_VALUE);
    return new LogBounds(
        List.copyOf(problems),
        maxTs,
        Maps.transformValues(firstOffsets, offset -> new OffsetRange(offset, offset)),
        storedOffsets,
        fork.isPresent() ? publishedLineages : forkDetector.extendLineages(publishedLineages),
        fork.map(
            found -> findForkBoundary(backup, state, found.lastValidTs(), found.group()::equals)),
        proof.findFirstUncheckedTs().stream()
            .filter(uncheckedTs -> uncheckedTs < maxUncheckedTs)
            .mapToObj(uncheckedTs -> findForkBoundary(backup, state, uncheckedTs, _ -> false))
            .findAny());
  }

  /** Returns these bounds for a log that has forked at {@code boundary}. */
  LogBounds withForkBoundary(ForkBoundary boundary) {
    return new LogBounds(
        problems, maxTs, streams, storedOffsets, lineages, Optional.of(boundary), Optional.empty());
  }

  /** Returns each stream from its first offset up to the first hole after {@code recorded}. */
  Map<GroupId, OffsetRange> extendStreams(Map<GroupId, OffsetRange> recorded) {
    Map<GroupId, OffsetRange> extended = new HashMap<>();
    streams.forEach(
        (group, start) -> {
          OffsetRange prefix = recorded.getOrDefault(group, start);
          Range<Long> next =
              storedOffsets
                  .getOrDefault(group, TreeRangeSet.create())
                  .rangeContaining(prefix.last());
          long lastOffset = next == null ? prefix.last() : next.upperEndpoint();
          extended.put(group, new OffsetRange(Math.min(start.first(), prefix.first()), lastOffset));
        });
    return extended;
  }

  private static void addIntervals(
      Map<GroupId, RangeSet<Long>> offsets, List<StreamInterval> intervals) {
    for (StreamInterval interval : intervals) {
      offsets
          .computeIfAbsent(new GroupId(interval.getGroup()), _ -> TreeRangeSet.create())
          .add(Range.closedOpen(interval.getFirstOffset(), interval.getLastOffset()));
    }
  }

  /** It reads the footers again, because only their end shows which times precede the fork. */
  private static ForkBoundary findForkBoundary(
      Backup backup, ReplayState state, long lastValidTs, Predicate<GroupId> hasForked) {
    var boundary =
        new ForkBoundary(
            lastValidTs,
            backup.layout().getLogPosition(Timestamps.toInstant(lastValidTs).plusMillis(1)));
    state
        .getLineagesMap()
        .forEach(
            (group, lineage) ->
                boundary.addSegment(
                    "", Map.of(new GroupId(group), Lineage.fromMessage(lineage)), 0));
    try (Stream<Segment> segments = streamSegments(backup, _ -> {})) {
      segments.forEachOrdered(
          segment ->
              boundary.addSegment(
                  segment.name(),
                  SegmentFooters.getLineages(segment.footer()),
                  segment.footer().getReport().getStreamsList().stream()
                      .filter(stream -> hasForked.test(new GroupId(stream.getGroup())))
                      .mapToLong(StreamFlushMessage::getRejoinTs)
                      .max()
                      .orElse(0)));
    }
    return boundary;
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

  private static Stream<Segment> streamSegments(Backup backup, Consumer<String> damageListener) {
    return backup
        .store()
        .listObjects(backup.layout().getLogDirectory())
        .filter(object -> BackupLayout.isSegmentName(object.name()))
        .gather(
            Gatherers.mapConcurrent(
                MAX_CONCURRENT_READS, object -> readSegments(backup, object, damageListener)))
        .flatMap(List::stream);
  }

  private static List<Segment> readSegments(
      Backup backup, ObjectSummary object, Consumer<String> damageListener) {
    try {
      return LogObjects.openSegments(
              backup.store(), object.name(), object.sizeBytes(), backup.encryption())
          .stream()
          .map(reader -> new Segment(object.name(), reader.getFooter().getSegment()))
          .toList();
    } catch (DamagedObjectException e) {
      damageListener.accept(String.valueOf(e.getMessage()));
      return List.of();
    }
  }
}

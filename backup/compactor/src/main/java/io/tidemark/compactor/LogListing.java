package io.tidemark.compactor;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.StoredDirectory;
import io.tidemark.storage.ObjectSummary;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Lists the segments that a deletion has to consider.
 *
 * <p>In a versioned bucket each deleted segment leaves a delete marker, and a listing passes over
 * all markers up to the next object with its prefix. So each request here covers one minute of the
 * log, and the minutes that earlier deletions have finished are skipped.
 */
final class LogListing {
  /** Includes the segments that the previous deletion has kept as parents of later reports. */
  private static final Duration LOOKBACK = BackupLayout.MAX_REPORT_CHAIN_SPAN.multipliedBy(3);

  private static final int PARALLEL_LISTINGS = 8;

  private LogListing() {}

  /**
   * Lists, in name order, log objects up to {@code lastName}.
   *
   * @param finishedTs the segments of the compacted logs up to this time have been deleted
   * @param expired the minutes of these logs are listed once more, for uploads that landed late
   */
  static Stream<ObjectSummary> listObjects(
      Backup backup, long finishedTs, List<StoredDirectory> expired, String lastName) {
    BackupLayout layout = backup.layout();
    return findFinishedMinute(backup, finishedTs)
        .map(
            minute ->
                listMinutes(backup, minute.minus(LOOKBACK), expired, lastName)
                    .gather(
                        Gatherers.mapConcurrent(
                            PARALLEL_LISTINGS,
                            directory -> backup.store().listObjects(directory).toList()))
                    .flatMap(List::stream))
        .orElseGet(() -> backup.store().listObjects(layout.getLogDirectory()))
        .takeWhile(object -> object.name().compareTo(lastName) <= 0);
  }

  private static Optional<Instant> findFinishedMinute(Backup backup, long finishedTs) {
    Optional<CompactedLogEntry> log =
        backup.window().getCompactedLogsList().reversed().stream()
            .filter(entry -> entry.getUntilTs() <= finishedTs)
            .findFirst();
    try {
      return log.flatMap(
          entry -> backup.layout().findSealMinute(backup.readReplayState(entry).getLastSegment()));
    } catch (DamagedObjectException _) {
      return Optional.empty(); // That log replaces none of these segments.
    }
  }

  private static Stream<String> listMinutes(
      Backup backup, Instant firstMinute, List<StoredDirectory> expired, String lastName) {
    RangeSet<Instant> periods = TreeRangeSet.create(List.of(Range.atLeast(firstMinute)));
    expired.stream()
        .filter(log -> log.afterTs() < log.untilTs())
        .forEach(
            log -> periods.add(Range.closed(toMinute(log.afterTs()), toMinute(log.untilTs()))));
    Instant startMinute = toMinute(backup.checkpoint().task().startTs());
    Instant lastMinute = backup.layout().findSealMinute(lastName).orElse(Instant.MIN);
    Instant endTime = lastMinute.isBefore(startMinute) ? startMinute : lastMinute;
    return periods.subRangeSet(Range.closed(startMinute, endTime)).asRanges().stream()
        .flatMap(
            period ->
                Stream.iterate(
                    period.lowerEndpoint(),
                    minute -> !minute.isAfter(period.upperEndpoint()),
                    minute -> minute.plusSeconds(60)))
        .map(backup.layout()::getLogMinuteDirectory);
  }

  private static Instant toMinute(long timestamp) {
    return Timestamps.toInstant(timestamp).truncatedTo(ChronoUnit.MINUTES);
  }
}

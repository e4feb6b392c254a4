package io.tidemark.restore.read;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.tidemark.api.Change;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Timestamps;
import io.tidemark.api.source.ShardDirectory;
import io.tidemark.api.source.VersionRecords;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.encryption.KeysetException;
import io.tidemark.archive.format.Records;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.catalog.Backup;
import io.tidemark.restore.scan.BackupScan;
import io.tidemark.restore.scan.LocalFileScanner;
import io.tidemark.restore.scan.ScanObserver;
import io.tidemark.restore.sort.ExternalSorter;
import io.tidemark.restore.sort.RecordCursor;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.restore.sort.VersionPolicy;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks the order of a backup's {@link VersionRecords}. After the metadata servers have lost part
 * of the timeline, storage can hold a commit at two timestamps. The state is then wrong until the
 * later copies have replayed every commit in order, so only the times before that are refused.
 *
 * <p>A check passes with a warning if the records are unreadable: the caller's own read finds that
 * damage unless it selects other keys or times, which must stay restorable.
 */
public final class VersionHistory {
  private static final Logger logger = LoggerFactory.getLogger(VersionHistory.class);

  /** The offsets of a sidecar are timestamps. Those of the bundled store are far lower. */
  private static final long MIN_SIDECAR_OFFSET =
      Timestamps.fromInstant(Instant.parse("2000-01-01T00:00:00Z"));

  /** What the records from a snapshot up to some time show. */
  private static final class Summary {
    long newestVersion;
    boolean hasGap;
    @Nullable Change oldestRecord;

    /** The earliest and the latest record whose version is not above that of the previous one. */
    @Nullable Change firstRepeat;

    @Nullable Change lastRepeat;

    /** Encloses the versions of each of those records and of the previous one. */
    @Nullable Range<Long> repeatedVersions;
  }

  private final Backup backup;
  private final SortResources resources;

  public VersionHistory(Backup backup, SortResources resources) {
    this.backup = backup;
    this.resources = resources;
  }

  /** Throws {@link DamagedBackupException} if the source never had the state at that time. */
  public void checkState(long timestamp) {
    runCheck(
        current ->
            readRecords(
                current,
                scan -> scan.scanState(timestamp),
                records -> {
                  Summary summary = addEarlierRecords(new Summary(), records, Long.MIN_VALUE);
                  boolean isWrong =
                      (summary.repeatedVersions != null
                              && !isReplayed(records, summary.repeatedVersions))
                          || (summary.hasGap
                              && findLowestLaterVersion(timestamp) <= summary.newestVersion);
                  return isWrong
                      ? Optional.of(
                          "the source never had the state at %s; 'backup verify' names the affected times, so choose a time before or after them"
                              .formatted(Timestamps.format(timestamp)))
                      : Optional.empty();
                }));
  }

  /** Throws {@link DamagedBackupException} if a commit in {@code (afterTs, untilTs]} repeats. */
  public void checkInterval(long afterTs, long untilTs) {
    runCheck(current -> describeRepeats(summarizeInterval(current, afterTs, untilTs)));
  }

  /** Sorts one compacted log at a time, because the interval can be the whole window. */
  private Summary summarizeInterval(Backup current, long afterTs, long untilTs) {
    var summary = new Summary();
    // Retention may have passed the start of a long verification.
    long fromTs = Math.max(afterTs, current.getEarliestTs());
    if (fromTs >= untilTs) {
      return summary;
    }
    List<Long> bounds = Lists.newArrayList(fromTs);
    current.window().getCompactedLogsList().stream()
        .map(CompactedLogEntry::getUntilTs)
        .filter(logEndTs -> fromTs < logEndTs && logEndTs < untilTs)
        .forEach(bounds::add);
    bounds.add(untilTs);
    for (int index = bounds.size() - 1; index > 0; index--) {
      long startTs = bounds.get(index - 1);
      long endTs = bounds.get(index);
      var _ =
          readRecords(
              current,
              scan -> scan.scanLog(startTs, endTs, BackupScan.Strictness.NEEDED_OBJECTS),
              records -> addEarlierRecords(summary, records, fromTs));
    }
    return readRecords(
        current,
        scan -> scan.scanState(fromTs),
        records -> addEarlierRecords(summary, records, fromTs));
  }

  private static Optional<String> describeRepeats(Summary summary) {
    if (summary.firstRepeat == null || summary.lastRepeat == null) {
      return Optional.empty();
    }
    return Optional.of(
        "its version falls back to %d at %s, and for the last time at %s; start the interval after that, or end it before"
            .formatted(
                VersionRecords.parseVersion(summary.firstRepeat),
                Timestamps.format(summary.firstRepeat.commitTs()),
                Timestamps.format(summary.lastRepeat.commitTs())));
  }

  static boolean hasVersionRecords(Backup backup) {
    return hasVersionRecords(backup.checkpoint());
  }

  /** Returns whether a sidecar has written the backup, with timestamps from the timeline. */
  public static boolean hasVersionRecords(Checkpoint checkpoint) {
    // The offsets of a sharded source are timestamps too, but its own.
    return !checkpoint.streams().containsKey(ShardDirectory.GROUP)
        && checkpoint.streams().values().stream()
            .anyMatch(offsets -> offsets.first() >= MIN_SIDECAR_OFFSET);
  }

  private void runCheck(Function<Backup, Optional<String>> findProblem) {
    if (!hasVersionRecords(backup)) {
      return;
    }
    Optional<String> problem;
    try {
      problem = backup.readWithCurrentWindow(findProblem);
    } catch (DamagedBackupException | KeysetException e) {
      logger.warn("Cannot check the order of the source's versions: {}", e.getMessage());
      return;
    }
    if (problem.isPresent()) {
      throw new DamagedBackupException(
          "commits of the source are stored twice, because the metadata servers returned with an old disk: "
              + problem.get());
    }
  }

  /** Ignores the repeats up to {@code afterTs}. A cursor returns the newest record first. */
  private static Summary addEarlierRecords(Summary summary, ExternalSorter records, long afterTs) {
    for (RecordCursor cursor = records.openCursor(KeyRange.ALL); cursor.advanceRecord(); ) {
      Change record = cursor.decodeChange();
      long version = VersionRecords.parseVersion(record);
      Change later = summary.oldestRecord;
      if (later == null) {
        summary.newestVersion = version;
      } else if (later.commitTs() > afterTs) {
        long laterVersion = VersionRecords.parseVersion(later);
        summary.hasGap |= laterVersion > version + 1;
        if (laterVersion <= version) {
          Range<Long> versions = Range.closed(laterVersion, version);
          summary.repeatedVersions =
              summary.repeatedVersions == null ? versions : versions.span(summary.repeatedVersions);
          summary.lastRepeat = summary.lastRepeat == null ? later : summary.lastRepeat;
          summary.firstRepeat = later;
        }
      }
      summary.oldestRecord = record;
    }
    return summary;
  }

  /** Returns whether the last copies of {@code versions} are in the order of their versions. */
  private static boolean isReplayed(ExternalSorter records, Range<Long> versions) {
    RangeSet<Long> laterVersions = TreeRangeSet.create();
    long lowestVersion = Long.MAX_VALUE;
    for (RecordCursor cursor = records.openCursor(KeyRange.ALL); cursor.advanceRecord(); ) {
      long version = VersionRecords.parseVersion(cursor.decodeChange());
      if (versions.contains(version) && !laterVersions.contains(version)) {
        if (version > lowestVersion) {
          return false;
        }
        lowestVersion = version;
        laterVersions.add(Range.closedOpen(version, version + 1));
      }
    }
    return true;
  }

  /**
   * Returns the version at {@code timestamp}, where the newest record has {@code recordedVersion}.
   * It is empty if the records after that time are needed and unreadable.
   *
   * <p>Only the first partition writes records: for its own commits, and for the last version of
   * each interval of the timeline. The versions of an interval have consecutive timestamps, so the
   * next record determines those of the other partitions' commits.
   */
  OptionalLong findVersion(long timestamp, long recordedVersion) {
    if (backup.checkpoint().streams().size() <= 1) {
      return OptionalLong.of(recordedVersion);
    }
    try {
      return OptionalLong.of(
          backup
              .readWithCurrentWindow(current -> findNextRecord(current, timestamp))
              .map(next -> VersionRecords.parseVersion(next) - (next.commitTs() - timestamp))
              .filter(version -> version > recordedVersion)
              .orElse(recordedVersion));
    } catch (DamagedBackupException | KeysetException e) {
      // Damage after a time must leave it restorable.
      logger.warn("Cannot determine the source's version: {}", e.getMessage());
      return OptionalLong.empty();
    }
  }

  private Optional<Change> findNextRecord(Backup current, long timestamp) {
    long afterTs = timestamp;
    for (long untilTs : listLogEnds(current, timestamp)) {
      long startTs = afterTs;
      Change next =
          readRecords(
                  current,
                  scan -> scan.scanLog(startTs, untilTs, BackupScan.Strictness.NEEDED_OBJECTS),
                  records -> addEarlierRecords(new Summary(), records, startTs))
              .oldestRecord;
      if (next != null) {
        return Optional.of(next);
      }
      afterTs = untilTs;
    }
    return Optional.empty();
  }

  /** Returns the ends of the compacted logs and of the segments after {@code afterTs}, in order. */
  private static List<Long> listLogEnds(Backup current, long afterTs) {
    return Stream.concat(
            current.window().getCompactedLogsList().stream().map(CompactedLogEntry::getUntilTs),
            Stream.of(current.getCheckpointTs()))
        .filter(endTs -> endTs > afterTs)
        .distinct()
        .toList();
  }

  /**
   * A gap is either the source's own, or a segment of the lost timeline that never arrived. Only a
   * later copy of its commits tells which. That copy is in the same compacted log or in the next.
   */
  private long findLowestLaterVersion(long afterTs) {
    var lowestVersion = new AtomicLong(Long.MAX_VALUE);
    Consumer<List<byte[]>> consumer =
        blocks ->
            blocks.stream()
                .flatMap(block -> Records.decodeChanges(block).stream())
                .mapToLong(VersionRecords::parseVersion)
                .min()
                .ifPresent(version -> lowestVersion.accumulateAndGet(version, Math::min));
    try {
      return backup.readWithCurrentWindow(
          current -> {
            long untilTs =
                current.window().getCompactedLogsList().stream()
                    .mapToLong(CompactedLogEntry::getUntilTs)
                    .filter(logEndTs -> logEndTs > afterTs)
                    .skip(1)
                    .findFirst()
                    .orElse(current.getCheckpointTs());
            if (untilTs > afterTs) {
              scanRecords(
                  current,
                  consumer,
                  scan -> scan.scanLog(afterTs, untilTs, BackupScan.Strictness.NEEDED_OBJECTS));
            }
            return lowestVersion.get();
          });
    } catch (DamagedBackupException | KeysetException _) {
      return lowestVersion.get(); // Damage after a time must leave it restorable.
    }
  }

  private <T> T readRecords(
      Backup current, Consumer<BackupScan> steps, Function<ExternalSorter, T> reader) {
    try (var sorter = new ExternalSorter(resources, VersionPolicy.ALL)) {
      scanRecords(current, sorter::addSequence, steps);
      sorter.finishInput();
      return reader.apply(sorter);
    }
  }

  private void scanRecords(
      Backup current, Consumer<List<byte[]>> consumer, Consumer<BackupScan> steps) {
    KeyRanges ranges = current.selectRanges(KeyRanges.ALL).intersect(VersionRecords.RANGE);
    if (!ranges.isEmpty()) {
      try (var scanner = new LocalFileScanner(current, resources, consumer)) {
        steps.accept(new BackupScan(current, ranges, scanner, ScanObserver.NONE));
      }
    }
  }
}

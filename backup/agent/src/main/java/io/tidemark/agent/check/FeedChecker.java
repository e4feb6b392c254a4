package io.tidemark.agent.check;

import com.google.common.collect.Maps;
import io.tidemark.api.Change;
import io.tidemark.api.GroupId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Limits;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.OpenLock;
import io.tidemark.api.feed.RangeDelete;
import io.tidemark.api.feed.SnapshotPage;
import io.tidemark.api.feed.Watermark;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Checks the records of one run against each other and against the watermarks that the run has
 * reported. Every check throws {@link FeedViolationException}. No I/O; not thread-safe.
 */
public final class FeedChecker {
  /** A group's watermark can fall, so the highest one is kept besides the latest. */
  private record Reported(Report latest, Report highest) {}

  /** A reported watermark, and the open locks that it has passed. */
  private record Report(Watermark watermark, Map<Key, OpenLock> locksByKey) {
    boolean excludesChange(Change change) {
      if (!coversChange(watermark, change)) {
        return false;
      }
      OpenLock lock = locksByKey.get(change.key());
      return lock == null
          || change.commitTs() < lock.minCommitTs()
          || !lock.toChange(change.commitTs()).equals(change);
    }
  }

  private final Map<GroupId, Reported> reportedByGroup = new HashMap<>();

  /** The sorted records of the previous segment that are above a watermark of its flush. */
  private List<Change> unclosedChanges = List.of();

  /** Call once every record below the watermark's offset has been checked. */
  public void addReportedWatermark(Watermark watermark, List<OpenLock> locks) {
    var report = new Report(watermark, Maps.uniqueIndex(locks, OpenLock::key));
    reportedByGroup.merge(
        watermark.group(),
        new Reported(report, report),
        (previous, _) ->
            new Reported(
                report,
                watermark.getLowestTs() >= previous.highest().watermark().getLowestTs()
                    ? report
                    : previous.highest()));
  }

  /** Checks a record that follows every reported watermark of its group's changelog. */
  public void checkChange(GroupId group, Change change) {
    checkSize(change);
    Reported reported = reportedByGroup.get(group);
    if (reported != null
        && (reported.latest().excludesChange(change)
            || reported.highest().excludesChange(change))) {
      throw new FeedViolationException(
          group,
          change,
          "is at or below a reported watermark, so a restore to that time or later lacks it");
    }
  }

  /** As {@link #checkChange}, for the first key of {@code delete}. */
  public void checkRangeDelete(GroupId group, RangeDelete delete) {
    checkChange(group, new Change(delete.range().startKey(), delete.commitTs(), null));
  }

  /** Checks a lock that {@code watermark} has passed. */
  public static void checkLock(Watermark watermark, OpenLock lock) {
    Change change = lock.toChange(lock.minCommitTs());
    checkSize(change);
    if (lock.minCommitTs() < Timestamps.minus(watermark.closedTs(), OpenLock.MAX_AGE)) {
      throw new FeedViolationException(
          watermark.group(),
          change,
          "is an open lock more than %d s below its watermark, so a restore may lack its decision"
              .formatted(OpenLock.MAX_AGE.toSeconds()));
    }
  }

  private static boolean coversChange(Watermark watermark, Change change) {
    Key key = change.key();
    long commitTs = change.commitTs();
    if (commitTs > watermark.closedTs()) {
      return false;
    }
    if (watermark.regions().findOverlapping(KeyRange.ofKey(key)).isEmpty()) {
      return watermark.releasedRegions().stream()
          .anyMatch(region -> commitTs <= region.resolvedTs() && region.range().contains(key));
    }
    return watermark.lockedRegions().stream()
        .noneMatch(region -> commitTs > region.resolvedTs() && region.range().contains(key));
  }

  /**
   * Checks that no two records of this and the previous segment give one version different values.
   *
   * @param changes in {@link Change#STORAGE_ORDER}
   * @param closedTs the lowest closed timestamp of the segment's flush
   */
  public void checkSegment(List<Change> changes, long closedTs) {
    for (int index = 1; index < changes.size(); index++) {
      checkNoConflict(changes.get(index - 1), changes.get(index));
    }
    for (Change earlier : unclosedChanges) {
      int index = Collections.binarySearch(changes, earlier, Change.STORAGE_ORDER);
      if (index >= 0) {
        checkNoConflict(earlier, changes.get(index));
      }
    }
    unclosedChanges = changes.stream().filter(change -> change.commitTs() > closedTs).toList();
  }

  private static void checkNoConflict(Change first, Change second) {
    if (first.commitTs() == second.commitTs()
        && first.key().equals(second.key())
        && !(Objects.equals(first.value(), second.value())
            && Objects.equals(first.mergeOperator(), second.mergeOperator()))) {
      throw new FeedViolationException(
          "two records of one key, both committed at %s, have different values"
              .formatted(Timestamps.format(first.commitTs())));
    }
  }

  /** Checks the result of a scan of {@code requestedRanges} at {@code snapshotTs}. */
  public static void checkSnapshotPage(
      GroupId group, SnapshotPage page, KeyRanges requestedRanges, long snapshotTs) {
    if (!page.coveredRanges().subtract(requestedRanges).isEmpty()) {
      throw new FeedViolationException(
          "a snapshot page of group %s covers keys that were not requested".formatted(group));
    }
    if (page.laterTs().orElse(snapshotTs) < snapshotTs) {
      throw new FeedViolationException(
          "a snapshot page of group %s is older than the snapshot".formatted(group));
    }
    Key previousKey = null;
    for (Change change : page.changes()) {
      checkSize(change);
      if (page.laterTs().isPresent()) {
        if (change.commitTs() != page.laterTs().getAsLong()) {
          throw new FeedViolationException(group, change, "lacks the time of its snapshot page");
        }
      } else if (change.commitTs() > snapshotTs) {
        throw new FeedViolationException(group, change, "is newer than the snapshot");
      }
      if (change.mergeOperator() != null) {
        throw new FeedViolationException(group, change, "is a merge record in a snapshot page");
      }
      if (!page.coveredRanges().contains(change.key())) {
        throw new FeedViolationException(group, change, "is outside its snapshot page's ranges");
      }
      if (previousKey != null && previousKey.compareTo(change.key()) >= 0) {
        throw new FeedViolationException(group, change, "repeats a key or is out of key order");
      }
      previousKey = change.key();
    }
  }

  private static void checkSize(Change change) {
    try {
      Limits.checkBackupRecord(change);
    } catch (InvalidInputException e) {
      throw new FeedViolationException(change, e);
    }
  }
}

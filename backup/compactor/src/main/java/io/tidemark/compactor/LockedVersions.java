package io.tidemark.compactor;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Comparators;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.TaskName;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.archive.proto.Retirement;
import io.tidemark.archive.proto.Window;
import io.tidemark.archive.window.StoredWindow;
import io.tidemark.storage.ObjectLocks;
import io.tidemark.storage.ObjectLocks.ObjectVersion;
import io.tidemark.storage.ObjectStore;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Lists the versions of a task whose locks a pass has to consider. It skips the recent logs, which
 * no restore needs, and the segments that earlier passes have finished: a month of those has
 * hundreds of millions of versions and delete markers. Not thread-safe.
 */
final class LockedVersions extends AbstractIterator<ObjectVersion> {
  /** A segment's name can precede the times of its log, and it outlives that log's deletion. */
  private static final Duration LOOKBACK = Duration.ofHours(1);

  private static final Pattern NAME =
      Pattern.compile(
          "[^/]+/(?<incarnation>[^/]+)/(?:(?<log>log/)|(?<recent>compacted/recent/)|compacted/(?<after>\\d{1,18})-).*");

  private final ObjectStore store;
  private final ObjectLocks locks;
  private final TaskName task;
  private final Instant minWriteTime;

  /** For each incarnation, where the oldest log that was written since then starts. */
  private final Map<String, Long> newLogStarts = new HashMap<>();

  private final Set<String> enteredLogs = new HashSet<>();
  private Iterator<ObjectVersion> versions;

  /**
   * @param minWriteTime an earlier pass has locked the segments of the logs written before it
   */
  LockedVersions(ObjectStore store, ObjectLocks locks, TaskName task, Instant minWriteTime) {
    this.store = store;
    this.locks = locks;
    this.task = task;
    this.minWriteTime = minWriteTime;
    versions = listVersions("");
  }

  @Override
  protected @Nullable ObjectVersion computeNext() {
    while (versions.hasNext()) {
      ObjectVersion version = versions.next();
      String startAfter = findSkippedName(version);
      if (startAfter.compareTo(version.name()) < 0) {
        return version;
      }
      versions = listVersions(startAfter);
    }
    return endOfData();
  }

  private Iterator<ObjectVersion> listVersions(String startAfter) {
    return locks.listVersions(task + "/", startAfter).iterator();
  }

  /** Returns the name up to which the listing can skip, or an empty one. */
  private String findSkippedName(ObjectVersion version) {
    Matcher matcher = NAME.matcher(version.name());
    if (!matcher.matches()) {
      return "";
    }
    String incarnation = matcher.group("incarnation");
    if (matcher.group("recent") != null) {
      // The character after the slash.
      return version.name().substring(0, matcher.end("recent") - 1) + "0";
    }
    if (matcher.group("after") != null && version.writeTime().isAfter(minWriteTime)) {
      newLogStarts.merge(incarnation, Long.parseLong(matcher.group("after")), Math::min);
    }
    return matcher.group("log") != null && enteredLogs.add(incarnation)
        ? findLogPosition(incarnation)
        : "";
  }

  /** Returns the position before the segments that may exist or have just been deleted. */
  private String findLogPosition(String incarnation) {
    try {
      var layout = new BackupLayout(task, new IncarnationId(incarnation));
      long firstTs =
          StoredWindow.readWindow(store, layout)
              .map(stored -> findFirstKeptTs(stored.window()))
              .orElse(0L);
      Instant firstTime =
          Timestamps.toInstant(Math.min(firstTs, newLogStarts.getOrDefault(incarnation, firstTs)));
      return layout.getLogPosition(Comparators.min(firstTime, minWriteTime).minus(LOOKBACK));
    } catch (TidemarkException _) {
      return ""; // Damage must not stop the pass, so it lists the whole log.
    }
  }

  /** Returns the end of the last log up to which the segments have been deleted, or 0. */
  private static long findFirstKeptTs(Window window) {
    long retiredTs =
        window.getRetirementsList().stream()
            .filter(Retirement::hasSegmentsUntilTs)
            .mapToLong(Retirement::getSegmentsUntilTs)
            .min()
            .orElse(Long.MAX_VALUE);
    return window.getCompactedLogsList().stream()
        .mapToLong(CompactedLogEntry::getUntilTs)
        .filter(untilTs -> untilTs < retiredTs)
        .max()
        .orElse(0);
  }
}

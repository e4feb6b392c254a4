package io.tidemark.agent;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.UncheckedExecutionException;
import io.tidemark.agent.check.FeedChecker;
import io.tidemark.agent.metrics.AgentCounters;
import io.tidemark.api.Change;
import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.feed.SnapshotPage;
import io.tidemark.api.feed.SnapshotSource;
import io.tidemark.registry.task.TaskSpec;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;

/**
 * Scans one node's store for the base snapshots of all tasks, at a limited rate. Thread-safe.
 *
 * <p>Destinations that started together share each page. The one that is ahead scans and pays for
 * the rate, so the other catches up. No destination waits for another's storage: one that falls
 * further behind than the cache reaches scans for itself. See journal/destinations.md.
 */
final class SnapshotScanner {
  private static final Duration PAGE_LIFETIME = Duration.ofSeconds(30);

  /** A destination falls behind by about one file while it uploads, and a file is compressed. */
  private static final int CACHED_FILE_COUNT = 4;

  /** The approximate heap size of a change beyond its key and value. */
  private static final int CHANGE_OVERHEAD_BYTES = 100;

  private record PageKey(IncarnationId taskId, long snapshotTs, GroupId group, Key startKey) {}

  private final SnapshotSource source;
  private final RateLimiter byteLimiter;
  private final Cache<PageKey, SnapshotPage> sharedPages;
  private volatile List<TaskSpec> liveSpecs = List.of();

  SnapshotScanner(SnapshotSource source, long bytesPerSecond, long fileBytes) {
    this.source = source;
    byteLimiter = RateLimiter.create((double) bytesPerSecond);
    sharedPages =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .expireAfterWrite(PAGE_LIFETIME)
            .maximumWeight(CACHED_FILE_COUNT * fileBytes)
            .<PageKey, SnapshotPage>weigher(
                (_, page) ->
                    countLogicalBytes(page) + CHANGE_OVERHEAD_BYTES * (page.changes().size() + 1))
            .build();
  }

  /** Sets the incarnations that may share pages, and releases the expired pages. */
  void updateTasks(List<TaskSpec> specs) {
    liveSpecs = List.copyOf(specs);
    sharedPages.cleanUp();
  }

  /**
   * As {@link SnapshotSource#scanSnapshot}, at the start time of {@code spec}. The page is checked.
   */
  SnapshotPage scanPage(TaskSpec spec, GroupId group, KeyRanges ranges, int maxBytes) {
    if (liveSpecs.stream()
            .filter(
                other ->
                    other.getTaskId().equals(spec.getTaskId()) && other.startTs() == spec.startTs())
            .count()
        < 2) {
      return scanStore(spec, group, ranges, maxBytes);
    }
    var key = new PageKey(spec.getTaskId(), spec.startTs(), group, ranges.getSpan().startKey());
    // The requests of two destinations can have other bounds, so a page may begin at a lower key.
    PageKey sharedKey =
        sharedPages.asMap().entrySet().stream()
            .filter(
                cached ->
                    cached
                            .getKey()
                            .equals(
                                new PageKey(
                                    key.taskId(),
                                    key.snapshotTs(),
                                    group,
                                    cached.getKey().startKey()))
                        && cached.getValue().coveredRanges().contains(key.startKey()))
            .map(Map.Entry::getKey)
            .findFirst()
            .orElse(key);
    SnapshotPage page = sharedPages.getIfPresent(sharedKey);
    if (page == null) {
      page = loadPage(key, () -> scanStore(spec, group, ranges, maxBytes));
    }
    if (!page.coveredRanges().contains(key.startKey())) {
      sharedPages.invalidate(key); // That key may become scannable later.
    }
    return clipPage(page, ranges);
  }

  /** Joins a scan of the same page that is in progress. */
  private SnapshotPage loadPage(PageKey key, Callable<SnapshotPage> scan) {
    try {
      return sharedPages.get(key, scan);
    } catch (ExecutionException | UncheckedExecutionException e) {
      Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
      throw new IllegalStateException(e);
    }
  }

  private static SnapshotPage clipPage(SnapshotPage page, KeyRanges ranges) {
    KeyRanges covered = page.coveredRanges().intersect(ranges);
    return covered.equals(page.coveredRanges())
        ? page
        : new SnapshotPage(
            covered,
            page.changes().stream().filter(change -> covered.contains(change.key())).toList(),
            page.laterTs());
  }

  private SnapshotPage scanStore(TaskSpec spec, GroupId group, KeyRanges ranges, int maxBytes) {
    SnapshotPage page = source.scanSnapshot(group, ranges, spec.startTs(), maxBytes);
    FeedChecker.checkSnapshotPage(group, page, ranges, spec.startTs());
    int logicalBytes = countLogicalBytes(page);
    AgentCounters.SNAPSHOT_BYTES.inc(logicalBytes);
    byteLimiter.acquire(Math.max(1, logicalBytes));
    return page;
  }

  private static int countLogicalBytes(SnapshotPage page) {
    return page.changes().stream().mapToInt(Change::getLogicalBytes).sum();
  }
}

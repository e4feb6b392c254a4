package io.tidemark.registry.timeline;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.Timestamps;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.api.source.ChangeSource;
import io.tidemark.api.source.SourceWatermark;
import io.tidemark.api.store.ClockStep;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.metadata.zookeeper.DocumentDirectory;
import io.tidemark.registry.task.TaskRegistry;
import io.tidemark.registry.timeline.TimelinePage.Interval;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;

/**
 * The one mapping between the versions of a source and timestamps. Thread-safe.
 *
 * <p>Any process may append to it, by compare-and-set on the metadata servers, and nothing that it
 * has mapped ever changes. A timestamp is used only after it is stored. Therefore all agents
 * produce identical records for a version, also across a failover and with wrong clocks.
 */
public final class Timeline {
  private static final int MAX_CACHED_PAGE_COUNT = 64;

  /** A closed time lacks the commits since its watermark, so an older watermark is read again. */
  private static final Duration MAX_WATERMARK_AGE = Duration.ofSeconds(2);

  private static final int MAX_SLOW_READ_COUNT = 3;

  private final ChangeSource source;
  private final TaskRegistry registry;
  private final ConfirmedClock confirmedClock;
  private final ClockMonitor clock;
  private final Ticker ticker;
  private final Document<TimelinePage> newestPage;
  private final DocumentDirectory<TimelinePage> fullPages;

  /** The index of the oldest full page that may exist. */
  private final Document<Long> firstIndex;

  private final Cache<Long, TimelinePage> pageCache =
      CacheBuilder.newBuilder().maximumSize(MAX_CACHED_PAGE_COUNT).build();

  /** Compares the metadata servers' clock only with that of this process. */
  public Timeline(MetadataClient metadata, ChangeSource source) {
    this(metadata, source, _ -> Optional.empty());
  }

  /** Takes its times from the metadata servers, as far as {@link ClockComparison} confirms them. */
  public Timeline(MetadataClient metadata, ChangeSource source, StorageTimeReader storageTimes) {
    this(
        metadata,
        source,
        new ConfirmedClock(
            metadata::readServerTime,
            InstantSource.system(),
            TaskRegistry.of(metadata)::readState,
            task ->
                new StorageClock(
                    () -> storageTimes.readTime(task),
                    Ticker.systemTicker(),
                    Thread::startVirtualThread),
            Ticker.systemTicker()),
        Ticker.systemTicker());
  }

  Timeline(MetadataClient metadata, ChangeSource source, ConfirmedClock clock, Ticker ticker) {
    confirmedClock = clock;
    this.source = source;
    registry = TaskRegistry.of(metadata);
    this.clock = new ClockMonitor(metadata, clock, ticker);
    this.ticker = ticker;
    newestPage = metadata.openDocument("timeline", TimelinePage.class, TimelinePage.EMPTY);
    fullPages = metadata.openDirectory("timeline-pages", TimelinePage.class);
    firstIndex = metadata.openDocument("timeline-first-page", Long.class, 0L);
  }

  /** Returns the wall times whose commits have later timestamps, because a clock was wrong. */
  public List<ClockStep> readClockSteps() {
    return clock.readBackwardSteps();
  }

  /** Reads the clocks, and describes that of the metadata server if no other confirms it. */
  public Optional<String> readClockWarning() {
    return confirmedClock.readWarning();
  }

  /** Lets a standby confirm times also if it takes over during an outage of the storage. */
  public void refreshStorageClocks() {
    var _ = confirmedClock.refreshStorageClocks();
  }

  /** Returns the highest timestamp that any process has closed. */
  public long readClosedTs() {
    return newestPage.readValue().closedTs();
  }

  /** Returns a timestamp at which the source has the version of a snapshot that it has begun. */
  public long beginSnapshot() {
    TimelinePage before = advanceTimeline();
    long version = source.beginSnapshot();
    TimelinePage after = advanceTimeline();
    if (version == before.getLastEntry().version()) {
      return before.closedTs();
    }
    if (version < before.getLastEntry().version() || version > after.getLastEntry().version()) {
      throw new UnavailableException(
          "the source began a snapshot at version %d; expected a version from %d to %d"
              .formatted(version, before.getLastEntry().version(), after.getLastEntry().version()));
    }
    return findTimestamp(version, before.closedTs());
  }

  /**
   * Returns the timestamp of {@code version}, which must have been mapped after {@code afterTs}.
   */
  public long findTimestamp(long version, long afterTs) {
    Interval interval = readInterval(afterTs);
    while (interval.end().version() < version) {
      checkArgument(
          interval.end().timestamp() > interval.startTs(), "version %s is not mapped", version);
      interval = readInterval(interval.end().timestamp());
    }
    return interval.getTimestamp(version);
  }

  /** Maps every version that the source has committed, and returns the newest page. */
  @CanIgnoreReturnValue
  public TimelinePage advanceTimeline() {
    long requiredVersion = Long.MAX_VALUE;
    int slowReadCount = 0;
    while (true) {
      // In this order, a lower version proves that the source went back, and no commit gets a time
      // before it happened.
      TimelinePage before = newestPage.readValue();
      var stopwatch = Stopwatch.createStarted(ticker);
      SourceWatermark watermark = readWatermark(before);
      ClockMonitor.Reading reading = clock.readClock(before.closedTs());
      long nowTs = reading.getTimestamp();
      Duration age = stopwatch.elapsed();
      if (age.compareTo(MAX_WATERMARK_AGE) > 0) {
        if (++slowReadCount == MAX_SLOW_READ_COUNT) {
          throw new UnavailableException(
              "reading the source's version and the time took %d ms; the limit is %d ms"
                  .formatted(age.toMillis(), MAX_WATERMARK_AGE.toMillis()));
        }
        continue;
      }
      clock.recordReading(before.closedTs(), reading);
      TimelinePage after = appendWatermark(before, source.addFingerprint(watermark), nowTs);
      // Another process's entry suffices if it has the first version read here, so no caller
      // starves.
      boolean isSameHistory = after.originTs() == before.originTs();
      requiredVersion =
          isSameHistory ? Math.min(requiredVersion, watermark.version()) : Long.MAX_VALUE;
      if (after.getLastEntry().version() >= requiredVersion) {
        return after;
      }
    }
  }

  private SourceWatermark readWatermark(TimelinePage before) {
    try {
      return !before.entries().isEmpty() && hasLiveTask()
          ? source.readWatermark(before.historyId())
          : source.readWatermark();
    } catch (TidemarkException e) {
      clock.recordReadingDuringOutage(before.closedTs());
      throw e;
    }
  }

  /** Only an absence needs a current read, because it lets the timeline follow another store. */
  private boolean hasLiveTask() {
    return !registry.getCachedState().listLiveTasks().isEmpty()
        || !registry.readState().listLiveTasks().isEmpty();
  }

  /**
   * Appends only to the last entry of {@code before}, which is the one compared with the source.
   */
  private TimelinePage appendWatermark(TimelinePage before, SourceWatermark watermark, long nowTs) {
    boolean isContinuation =
        before.isContinuedBy(watermark)
            && source.isContinuation(
                before.getLastEntry().toWatermark(before.historyId()), watermark);
    if (before.isFull()) {
      fullPages.putValue(Long.toString(before.index()), before);
    }
    return newestPage.updateValue(
        page -> {
          if (page.originTs() != before.originTs()) {
            return page;
          } else if (!isContinuation) {
            return page.startHistory(watermark, nowTs);
          } else if (!page.getLastEntry().equals(before.getLastEntry())) {
            return page;
          }
          return (page.isFull() ? page.startNextPage() : page).addWatermark(watermark, nowTs);
        });
  }

  /** Returns a possibly stale page without I/O. */
  public TimelinePage getCachedPage() {
    return newestPage.getCachedValue();
  }

  /**
   * Returns the interval that starts at the last entry at or before {@code timestamp}.
   *
   * @throws HistoryUnavailableException if that entry is deleted or belongs to another history
   */
  public Interval readInterval(long timestamp) {
    TimelinePage newest = getCachedPage();
    if (newest.entries().isEmpty() || timestamp >= newest.getLastEntry().timestamp()) {
      newest = newestPage.readValue();
    }
    checkOrigin(newest, timestamp);
    long newestIndex = newest.index();
    return newest
        .findInterval(timestamp)
        .or(() -> findInFullPages(timestamp, newestIndex))
        .orElseThrow(
            () ->
                new HistoryUnavailableException(
                    "the metadata servers have no version of the source for "
                        + Timestamps.format(timestamp)));
  }

  /**
   * Throws {@link HistoryUnavailableException} unless {@code timestamp} is that of a version, or
   * directly precedes one. A timestamp that this timeline once gave to a version fails only if
   * ZooKeeper has lost writes.
   */
  public void checkMapped(long timestamp) {
    if (!isMapped(timestamp)) {
      throw createLossException(timestamp);
    }
  }

  /**
   * Returns whether {@link #checkMapped} accepts {@code timestamp}.
   *
   * @throws HistoryUnavailableException as {@link #readInterval} does
   */
  public boolean isMapped(long timestamp) {
    Interval interval = readInterval(timestamp);
    return timestamp == interval.startTs()
        || timestamp == interval.getTimestamp(interval.getVersion(timestamp));
  }

  /**
   * Throws {@link HistoryUnavailableException} unless {@code closedTs} is closed, and no version
   * lies above {@code offset} and at or below it.
   */
  public void checkClosed(long offset, long closedTs) {
    if ((readClosedTs() < closedTs && advanceTimeline().closedTs() < closedTs)
        || readInterval(closedTs).getVersion(closedTs) > readInterval(offset).getVersion(offset)) {
      throw createLossException(closedTs);
    }
  }

  /** Makes later calls read the pages again, which differ if ZooKeeper has lost writes. */
  public void invalidatePages() {
    pageCache.invalidateAll();
  }

  /** Describes the loss of a {@code timestamp} that was mapped. */
  public static HistoryUnavailableException createLossException(long timestamp) {
    return new HistoryUnavailableException(
        "the metadata servers have lost the source's version for %s, which the backup has used: they have returned with an old disk"
            .formatted(Timestamps.format(timestamp)));
  }

  /** Throws {@link HistoryUnavailableException} if {@code timestamp} precedes the history. */
  public static void checkOrigin(TimelinePage page, long timestamp) {
    if (timestamp < page.originTs()) {
      throw new HistoryUnavailableException(
          ("the source's known history begins at %s, after %s: the source was replaced or restored"
                  + " from a snapshot, or no task ran then")
              .formatted(Timestamps.format(page.originTs()), Timestamps.format(timestamp)));
    }
  }

  /** Deletes the pages that {@link #readInterval} needs for no time from {@code timestamp} on. */
  public void deletePagesBefore(long timestamp) {
    long newestIndex = newestPage.readValue().index();
    for (long index = firstIndex.readValue(); index < newestIndex; index++) {
      if (readPage(index).filter(page -> page.getLastEntry().timestamp() > timestamp).isPresent()) {
        return;
      }
      fullPages.deleteValue(Long.toString(index));
      long nextIndex = index + 1;
      firstIndex.updateValue(current -> Math.max(current, nextIndex));
    }
  }

  /** Searches by bisection. A missing page is older than every page that a task needs. */
  private Optional<Interval> findInFullPages(long timestamp, long newestIndex) {
    long lowIndex = 0;
    long highIndex = newestIndex;
    while (lowIndex < highIndex) {
      long index = (lowIndex + highIndex) >>> 1;
      Optional<TimelinePage> page = readPage(index);
      if (page.isEmpty() || page.get().getLastEntry().timestamp() <= timestamp) {
        lowIndex = index + 1;
      } else if (page.get().entries().getFirst().timestamp() > timestamp) {
        highIndex = index;
      } else {
        return page.get().findInterval(timestamp);
      }
    }
    return Optional.empty();
  }

  private Optional<TimelinePage> readPage(long index) {
    Optional<TimelinePage> page =
        Optional.ofNullable(pageCache.getIfPresent(index))
            .or(() -> fullPages.readValue(Long.toString(index)));
    page.ifPresent(found -> pageCache.put(index, found));
    return page;
  }
}

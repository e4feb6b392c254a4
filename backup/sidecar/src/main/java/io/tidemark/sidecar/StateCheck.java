package io.tidemark.sidecar;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import io.grpc.Deadline;
import io.tidemark.api.Change;
import io.tidemark.api.KeyRange;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.feed.ChangeBatch;
import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.api.source.ChangeSource;
import io.tidemark.api.source.Row;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.registry.timeline.Timeline;
import io.tidemark.registry.timeline.TimelinePage;
import io.tidemark.runtime.concurrent.Deadlines;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects a source that was restored and has reached the same version again. Thread-safe.
 *
 * <p>The metadata servers hold the checksum of the source's state at a version that no uploaded
 * record exceeds. After each possible restart of the source, a scan at that version must have that
 * checksum, or the timeline begins a new history. A caller uses what it has read from the source
 * only if {@link #confirmState} and {@link #checkEpoch} enclose the read.
 *
 * <p>A scan that exceeds a limit suspends the comparisons. Until {@link #resumeComparisons} has
 * succeeded, only its thread uses the rows, the state and the scan time.
 */
final class StateCheck {
  private static final Logger logger = LoggerFactory.getLogger(StateCheck.class);
  private static final int PAGE_BYTES = 4 << 20;

  /** No commit is read during a scan, and the source discards its history meanwhile. */
  private static final Duration MAX_SCAN_TIME = Duration.ofSeconds(5);

  /** A retry's pages grow only while they are fast, because reads of commits share their link. */
  private static final Duration FAST_PAGE_TIME = Duration.ofMillis(250);

  /** Lets the readers catch up after an abandoned page has crossed a slow link. */
  private static final Duration MIN_RETRY_DELAY = Duration.ofSeconds(10);

  private static final Duration MAX_RETRY_DELAY = Duration.ofHours(1);

  static final long DEFAULT_MAX_KEY_COUNT =
      Runtime.getRuntime().maxMemory() / 4 / RowHashes.MAX_ROW_BYTES;

  /** The checksum of all keys at {@code version}, which is that of {@code offset}. */
  record SourceState(long offset, long version, String checksum) {
    static final SourceState NONE = new SourceState(0, 0, "");
  }

  private static final class LimitException extends RuntimeException {}

  private final ChangeSource source;
  private final Timeline timeline;
  private final Document<SourceState> storedState;
  private final long maxKeyCount;

  /** The time of all scans since the last confirmation, also of those that failed. */
  private final Stopwatch scanTime = Stopwatch.createUnstarted();

  /** The rows of {@link #state}, which the source had in {@link #confirmedEpoch}. */
  private RowHashes rows = new RowHashes();

  private @Nullable SourceState state;
  private long confirmedEpoch;
  private Duration retryDelay = MIN_RETRY_DELAY;

  /** Null unless the comparisons are suspended. */
  private volatile @Nullable Deadline retryDeadline;

  /**
   * Suspends its comparisons while the source has over {@code maxKeyCount} keys, or is too slow.
   */
  StateCheck(MetadataClient metadata, ChangeSource source, Timeline timeline, long maxKeyCount) {
    this.maxKeyCount = maxKeyCount;
    this.source = source;
    this.timeline = timeline;
    storedState = metadata.openDocument("source-state", SourceState.class, SourceState.NONE);
  }

  /**
   * Compares the source with the stored checksum unless that is done, and makes the checksum cover
   * {@code minVersion}, which must be mapped. Returns the source's connection epoch.
   */
  synchronized long confirmState(long minVersion) {
    long epoch = source.getConnectionEpoch();
    if (epoch == ChangeSource.NO_EPOCH || isSuspended()) {
      return epoch;
    }
    try {
      return loadState(epoch, minVersion);
    } catch (LimitException _) {
      suspendComparisons();
      return source.getConnectionEpoch();
    }
  }

  /** Retries suspended comparisons once their delay has passed. Only one thread may call it. */
  void resumeComparisons() {
    Deadline deadline = retryDeadline;
    if (deadline == null || !deadline.isExpired()) {
      return;
    }
    try {
      // These scans do not block the readers, so a source that is still too slow stalls no task.
      var _ = loadState(source.getConnectionEpoch(), /* minVersion= */ 0);
      loadLatestState();
      synchronized (this) {
        // The checksum must cover what was read during those scans.
        loadLatestState();
        retryDelay = MIN_RETRY_DELAY;
        retryDeadline = null;
      }
      logger.info("This sidecar compares the source's state again");
    } catch (LimitException _) {
      suspendComparisons();
    }
  }

  private void loadLatestState() {
    long version = timeline.advanceTimeline().getLastEntry().version();
    var _ = loadState(source.getConnectionEpoch(), version);
  }

  private long loadState(long initialEpoch, long minVersion) {
    SourceState stored = storedState.readValue();
    if (initialEpoch == confirmedEpoch
        && stored.equals(state)
        && stored.version() >= minVersion
        && stored.offset() >= timeline.getCachedPage().originTs()) {
      return initialEpoch;
    }
    TimelinePage page = timeline.advanceTimeline();
    long epoch = source.getConnectionEpoch();
    boolean isCurrent = epoch == confirmedEpoch && stored.equals(state);
    state = null;
    if (stored.offset() < page.originTs()
        || !(isCurrent || compareState(stored, page.originTs(), epoch))
        || stored.version() < minVersion) {
      storeState(stored, scanLatestState(epoch));
    } else {
      state = stored;
    }
    confirmedEpoch = epoch;
    scanTime.reset();
    return epoch;
  }

  /** Throws {@link UnavailableException} if the source may have restarted since {@code epoch}. */
  void checkEpoch(long epoch) {
    if (source.getConnectionEpoch() != epoch) {
      throw new UnavailableException("the source may have restarted while it was read");
    }
  }

  /** Makes the stored checksum cover {@code batch}, which was read in {@code epoch}. */
  synchronized void recordBatch(long epoch, ChangeBatch batch) {
    checkEpoch(epoch);
    SourceState previous = state;
    if (epoch == ChangeSource.NO_EPOCH
        || isSuspended()
        || (previous != null && batch.nextOffset() <= previous.offset())) {
      return;
    }
    long version = timeline.readInterval(batch.nextOffset()).getVersion(batch.nextOffset());
    if (previous == null || batch.firstOffset() > previous.offset()) {
      var _ = confirmState(version);
      checkEpoch(epoch);
      return;
    }
    state = null;
    for (Change change : batch.changes()) {
      // The empty key holds the version, and is not in the source.
      if (change.commitTs() > previous.offset() && change.key().size() > 0) {
        rows.applyWrite(change.key(), change.value());
      }
    }
    if (exceedsLimit()) {
      suspendComparisons();
      return;
    }
    storeState(
        previous, new SourceState(batch.nextOffset(), version, rows.getChecksum().toString()));
  }

  /** Returns whether the source still has {@code expected}, and ends its history if it differs. */
  private boolean compareState(SourceState expected, long originTs, long epoch) {
    StateChecksum actual;
    try {
      actual = scanRows(expected.version(), epoch);
    } catch (HistoryUnavailableException _) {
      // No reader can continue from a discarded version, or from an earlier one.
      return false;
    }
    if (actual.toString().equals(expected.checksum())) {
      return true;
    }
    logger.warn(
        "The source was restored: its checksum at version {} is {}; expected {}",
        expected.version(),
        actual,
        expected.checksum());
    timeline.endHistory(originTs);
    return false;
  }

  private SourceState scanLatestState(long epoch) {
    TimelinePage.Entry entry = timeline.advanceTimeline().getLastEntry();
    try {
      return new SourceState(
          entry.timestamp(), entry.version(), scanRows(entry.version(), epoch).toString());
    } catch (HistoryUnavailableException e) {
      throw new UnavailableException(
          "the source discarded version %d during its scan".formatted(entry.version()), e);
    }
  }

  private StateChecksum scanRows(long version, long epoch) {
    logger.info("Scanning the source at version {} for its checksum", version);
    rows = new RowHashes();
    scanTime.start();
    try {
      // A retry begins with one row, because a source may only estimate the size of a page.
      int pageBytes = isSuspended() ? 1 : PAGE_BYTES;
      var pageTime = Stopwatch.createStarted();
      List<Row> page = scanPage(version, KeyRange.ALL, pageBytes);
      while (!page.isEmpty()) {
        if (pageTime.elapsed().compareTo(FAST_PAGE_TIME) < 0) {
          pageBytes = Math.min(4 * pageBytes, PAGE_BYTES);
        }
        page.forEach(row -> rows.applyWrite(row.key(), row.value()));
        var range = new KeyRange(page.getLast().key().getSuccessor(), KeyRange.ALL.endKey());
        pageTime.reset().start();
        page = scanPage(version, range, pageBytes);
      }
    } finally {
      scanTime.stop();
    }
    checkEpoch(epoch);
    return rows.getChecksum();
  }

  private List<Row> scanPage(long version, KeyRange range, int pageBytes) {
    if (exceedsLimit()) {
      throw new LimitException();
    }
    // One page can take many times the limit on a slow link.
    var page = new FutureTask<>(() -> source.scanSnapshot(version, range, pageBytes));
    Thread reader = Thread.startVirtualThread(page);
    try {
      Duration timeout = MAX_SCAN_TIME.minus(scanTime.elapsed());
      return Deadlines.awaitResult(page, Deadlines.createDeadline(timeout))
          .orElseThrow(LimitException::new);
    } finally {
      reader.interrupt();
    }
  }

  private void storeState(SourceState expected, SourceState next) {
    if (!storedState.updateValue(stored -> stored.equals(expected) ? next : stored).equals(next)) {
      throw new UnavailableException("another sidecar has stored the source's checksum meanwhile");
    }
    state = next;
  }

  private boolean exceedsLimit() {
    return rows.getChecksum().keyCount() > maxKeyCount
        || scanTime.elapsed().compareTo(MAX_SCAN_TIME) > 0;
  }

  private boolean isSuspended() {
    return retryDeadline != null;
  }

  /** A stall would end the backup at the source's next compaction, so it continues unchecked. */
  private synchronized void suspendComparisons() {
    logger.warn(
        "Until a scan succeeds, this sidecar can miss a restore of the source that repeats the last commit; it retries in {} s. It has scanned for {} ms and has {} keys; the limits are {} ms and {} keys, which -Xmx raises",
        retryDelay.toSeconds(),
        scanTime.elapsed().toMillis(),
        rows.getChecksum().keyCount(),
        MAX_SCAN_TIME.toMillis(),
        maxKeyCount);
    state = null;
    rows = new RowHashes();
    scanTime.reset();
    Deadline deadline = Deadlines.createDeadline(retryDelay);
    retryDelay = Comparators.min(retryDelay.multipliedBy(4), MAX_RETRY_DELAY);
    retryDeadline = deadline;
  }
}

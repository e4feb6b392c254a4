package io.tidemark.sidecar;

import com.google.common.base.Stopwatch;
import io.tidemark.api.Change;
import io.tidemark.api.KeyRange;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.feed.ChangeBatch;
import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.api.source.ChangeSource;
import io.tidemark.api.source.Row;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.timeline.Timeline;
import io.tidemark.metadata.timeline.TimelinePage;
import io.tidemark.metadata.zookeeper.Document;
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
 */
final class StateCheck {
  private static final Logger logger = LoggerFactory.getLogger(StateCheck.class);
  private static final int PAGE_BYTES = 4 << 20;

  /** No commit is read during a scan, and the source discards its history meanwhile. */
  private static final Duration MAX_SCAN_TIME = Duration.ofSeconds(5);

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
  private boolean hasEnded;

  /**
   * Ends its comparisons once the source has more than {@code maxKeyCount} keys, or is too slow.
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
    if (epoch == ChangeSource.NO_EPOCH || hasEnded) {
      return epoch;
    }
    try {
      return loadState(epoch, minVersion);
    } catch (LimitException _) {
      endComparisons();
      return source.getConnectionEpoch();
    }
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
        || hasEnded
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
      endComparisons();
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
      List<Row> page = scanPage(version, KeyRange.ALL);
      while (!page.isEmpty()) {
        page.forEach(row -> rows.applyWrite(row.key(), row.value()));
        page =
            scanPage(
                version, new KeyRange(page.getLast().key().getSuccessor(), KeyRange.ALL.endKey()));
      }
    } finally {
      scanTime.stop();
    }
    checkEpoch(epoch);
    return rows.getChecksum();
  }

  private List<Row> scanPage(long version, KeyRange range) {
    if (exceedsLimit()) {
      throw new LimitException();
    }
    // One page can take many times the limit on a slow link.
    var page = new FutureTask<>(() -> source.scanSnapshot(version, range, PAGE_BYTES));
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

  /** A stall would end the backup at the source's next compaction, so it continues unchecked. */
  private void endComparisons() {
    logger.warn(
        "Until this sidecar restarts, it misses a restore of the source that repeats the last commit: it has scanned for {} ms and has {} keys; the limits are {} ms and {} keys, which -Xmx raises",
        scanTime.elapsed().toMillis(),
        rows.getChecksum().keyCount(),
        MAX_SCAN_TIME.toMillis(),
        maxKeyCount);
    hasEnded = true;
    rows = new RowHashes();
  }
}

package io.tidemark.restore.batch;

import static java.util.Objects.requireNonNull;

import io.tidemark.api.Change;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.source.BatchTarget;
import io.tidemark.api.source.Row;
import io.tidemark.api.source.VersionRecords;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.read.RecoveryPoint;
import io.tidemark.restore.read.RecoveryTarget;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.runtime.concurrent.RetryPolicy;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Semaphore;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to restore into a {@link BatchTarget}. The target's progress record exists from
 * before the first write until the target has been read back and found equal to the backup.
 */
public final class BatchRestore {
  private static final Logger logger = LoggerFactory.getLogger(BatchRestore.class);
  private static final RetryPolicy RETRIES = RetryPolicy.forPolling(Duration.ofSeconds(30));
  private static final int MAX_PARALLEL_WRITES = 16;
  private static final int PROGRESS_INTERVAL_BYTES = 4 << 20;
  private static final int SCAN_PAGE_BYTES = 8 << 20;

  /**
   * The restored state.
   *
   * @param sourceVersion empty for a backup of the bundled store
   * @param writtenBytes the keys and values that this attempt has written
   */
  public record Result(StateChecksum checksum, OptionalLong sourceVersion, long writtenBytes) {}

  private record WrittenPage(StateChecksum checksum, List<Row> rows) {}

  private final BatchTarget target;
  private final RecoveryTarget requested;
  private final String storageUrl;
  private final SortResources resources;
  private final LongConsumer keyCountListener;
  private final Semaphore writePermits = new Semaphore(MAX_PARALLEL_WRITES);
  private final Optional<BatchProgress> unfinished;

  /** The target's progress record. Guarded by this object. */
  private Optional<BatchProgress> progress;

  /** Whether this attempt may write rows. Guarded by this object. */
  private boolean isTargetClaimed;

  private StateChecksum checksum = StateChecksum.EMPTY;
  private long writtenBytes;

  /** {@code keyCountListener} receives the number of restored keys from time to time. */
  public BatchRestore(
      BatchTarget target,
      RecoveryTarget requested,
      String storageUrl,
      SortResources resources,
      LongConsumer keyCountListener) {
    this.requested = requested;
    this.storageUrl = storageUrl;
    this.target = target;
    this.resources = resources;
    this.keyCountListener = keyCountListener;
    progress = retryCall(target::readProgress).map(BatchProgress::parse);
    unfinished = progress.filter(BatchProgress::isChecked);
  }

  /** Returns the time of the unfinished restore if this attempt repeats its request. */
  public RecoveryTarget selectTime() {
    return unfinished
        .filter(restore -> restore.hasTarget(requested, storageUrl))
        .map(restore -> requested.pinTimestamp(restore.timestamp()))
        .orElse(requested);
  }

  /** Checks the target and reads the backup, but writes nothing. */
  public Result runDryRun(RecoveryPoint point) {
    checkTarget(point);
    var reader = new BackupReader(point.backup(), resources);
    return new Result(
        reader.computeChecksum(
            point.timestamp(), point.ranges().subtract(target.getReservedRanges())),
        reader.findSourceVersion(point.timestamp()),
        0);
  }

  /** Restores {@code point} into empty ranges, or resumes its unfinished restore. */
  public Result runRestore(RecoveryPoint point) {
    checkTarget(point);
    var reader = new BackupReader(point.backup(), resources);
    OptionalLong sourceVersion = reader.findSourceVersion(point.timestamp());
    Key resumeKey = unfinished.map(it -> Key.parseHex(it.nextKeyHex())).orElse(Key.MINIMUM);
    reader.exportState(
        point.timestamp(),
        point.ranges(),
        changes -> writePage(point, changes, resumeKey),
        this::recordPage);
    StateChecksum actual = computeTargetChecksum(point.ranges());
    if (!actual.equals(checksum)) {
      throw new TidemarkException(
          ("the target has %d keys with checksum %s; expected %d keys with checksum %s. Another"
                  + " client may have written to it; restore into an empty target")
              .formatted(actual.keyCount(), actual, checksum.keyCount(), checksum));
    }
    replaceProgress(Optional.empty());
    return new Result(checksum, sourceVersion, writtenBytes);
  }

  private synchronized void checkTarget(RecoveryPoint point) {
    if (isTargetClaimed && unfinished.isEmpty()) {
      throw new TidemarkException(
          "the backup proved to be damaged after %d bytes were written; restore into an empty target"
              .formatted(writtenBytes));
    }
    if (unfinished.isPresent()) {
      unfinished.get().checkResumes(point);
    } else {
      checkEmpty(point.ranges());
    }
  }

  private void checkEmpty(KeyRanges ranges) {
    for (KeyRange range : listRowRanges(ranges)) {
      List<Row> rows = retryCall(() -> target.scanRows(range, 1));
      if (!rows.isEmpty()) {
        throw new InvalidInputException(
            "the target is not empty: it has key '%s' in the range %s"
                .formatted(rows.getFirst().key(), range));
      }
    }
  }

  /**
   * Runs in parallel. A backup that cannot be proven has no page, and leaves the target as it is.
   */
  private WrittenPage writePage(RecoveryPoint point, List<Change> changes, Key resumeKey) {
    claimTarget(point);
    List<Row> rows =
        changes.stream()
            .filter(change -> isRestorable(change.key()))
            .map(change -> new Row(change.key(), requireNonNull(change.value())))
            .toList();
    List<Row> missingRows =
        rows.stream().filter(row -> row.key().compareTo(resumeKey) >= 0).toList();
    if (!missingRows.isEmpty()) {
      writePermits.acquireUninterruptibly();
      try {
        RETRIES.retryStep("the target", () -> target.writeRows(missingRows));
      } finally {
        writePermits.release();
      }
    }
    return new WrittenPage(computeChecksum(rows), missingRows);
  }

  private boolean isRestorable(Key key) {
    boolean isReserved = target.getReservedRanges().contains(key);
    if (isReserved) {
      logger.warn("Omitting key '{}': the source held an unfinished restore at that time", key);
    }
    return !isReserved;
  }

  /** Runs in key order. */
  private synchronized void recordPage(WrittenPage page) {
    checksum = checksum.plus(page.checksum());
    long previousInterval = writtenBytes / PROGRESS_INTERVAL_BYTES;
    writtenBytes += page.rows().stream().mapToLong(Row::getLogicalBytes).sum();
    if (writtenBytes / PROGRESS_INTERVAL_BYTES > previousInterval) {
      Key nextKey = page.rows().getLast().key().getSuccessor();
      replaceProgress(progress.map(current -> current.withNextKey(nextKey)));
      keyCountListener.accept(checksum.keyCount());
    }
  }

  /**
   * Another restore may have begun and finished since {@link #checkTarget}, so the check is
   * repeated under the record that excludes others.
   */
  private synchronized void claimTarget(RecoveryPoint point) {
    if (isTargetClaimed) {
      return;
    }
    if (unfinished.isPresent()) {
      replaceProgress(unfinished);
    } else {
      var unchecked = BatchProgress.createUnchecked(point, requested, storageUrl);
      replaceProgress(Optional.of(unchecked));
      try {
        checkEmpty(point.ranges());
      } catch (InvalidInputException e) {
        replaceProgress(Optional.empty());
        throw e;
      }
      replaceProgress(Optional.of(unchecked.markChecked()));
    }
    isTargetClaimed = true;
  }

  private synchronized void replaceProgress(Optional<BatchProgress> replacement) {
    Optional<String> expectedText = progress.map(BatchProgress::toJson);
    Optional<String> newText = replacement.map(BatchProgress::toJson);
    // An attempt whose reply was lost may already have replaced the record.
    if (!retryCall(
        () ->
            target.replaceProgress(expectedText, newText)
                || target.readProgress().equals(newText))) {
      throw new InvalidInputException(
          "another restore is using the target; its progress record is "
              + retryCall(target::readProgress).orElse("deleted"));
    }
    progress = replacement;
  }

  private StateChecksum computeTargetChecksum(KeyRanges ranges) {
    StateChecksum total = StateChecksum.EMPTY;
    for (KeyRange range : listRowRanges(ranges)) {
      Key startKey = range.startKey();
      while (range.contains(startKey)) {
        var remaining = new KeyRange(startKey, range.endKey());
        List<Row> rows = retryCall(() -> target.scanRows(remaining, SCAN_PAGE_BYTES));
        total = total.plus(computeChecksum(rows));
        startKey = rows.isEmpty() ? range.endKey() : rows.getLast().key().getSuccessor();
      }
    }
    return total;
  }

  private static KeyRanges listRowRanges(KeyRanges ranges) {
    return ranges.subtract(KeyRanges.of(VersionRecords.RANGE));
  }

  private static StateChecksum computeChecksum(List<Row> rows) {
    return rows.stream()
        .map(row -> StateChecksum.of(row.key().getBytes(), row.value().toByteArray()))
        .reduce(StateChecksum.EMPTY, StateChecksum::plus);
  }

  private static <T> T retryCall(RetryPolicy.Call<T> call) {
    return RETRIES.callStep("the target", call);
  }
}

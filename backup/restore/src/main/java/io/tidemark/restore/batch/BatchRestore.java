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
import io.tidemark.api.source.ProgressStore;
import io.tidemark.api.source.Row;
import io.tidemark.api.source.VersionRecords;
import io.tidemark.api.source.VersionedTarget;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.read.RecoveryPoint;
import io.tidemark.restore.read.RecoveryTarget;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.runtime.concurrent.RetryPolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to restore into a {@link BatchTarget}. The target's progress record exists from
 * before the first write until the target has been read back and found equal to the backup.
 *
 * <p>The order is: raise the version of an empty target, so that every row gets a version that the
 * source never had; write the rows without a lease; read them back; write the {@link LeasedRows}.
 */
public final class BatchRestore {
  private static final Logger logger = LoggerFactory.getLogger(BatchRestore.class);
  private static final RetryPolicy RETRIES = RetryPolicy.forPolling(Duration.ofSeconds(30));
  private static final int MAX_PARALLEL_WRITES = 16;
  private static final int PROGRESS_INTERVAL_BYTES = 4 << 20;
  private static final int SCAN_PAGE_BYTES = 8 << 20;
  private static final int PROGRESS_INTERVAL_VERSIONS = 100_000;

  /**
   * The restored state.
   *
   * @param sourceVersion empty for a backup of the bundled store
   * @param writtenBytes the keys and values that this attempt has written
   * @param targetVersion empty unless the target is a {@link VersionedTarget}
   * @param warnings what the operator must know before clients use the target
   */
  public record Result(
      StateChecksum checksum,
      OptionalLong sourceVersion,
      long writtenBytes,
      long leasedKeyCount,
      OptionalLong targetVersion,
      List<String> warnings) {}

  /** {@code checksum} is that of all rows, and {@code unleasedChecksum} omits the leased ones. */
  private record WrittenPage(
      StateChecksum checksum, StateChecksum unleasedChecksum, List<Row> rows) {}

  private final BatchTarget target;
  private final RecoveryTarget requested;
  private final String storageUrl;
  private final SortResources resources;
  private final boolean bumpsVersion;
  private final Consumer<String> progressListener;
  private final Semaphore writePermits = new Semaphore(MAX_PARALLEL_WRITES);
  private final Optional<BatchProgress> unfinished;

  /** The target's progress record. Guarded by this object. */
  private Optional<BatchProgress> progress;

  /** Whether this attempt may write rows. Guarded by this object. */
  private boolean isTargetClaimed;

  /** The version to which this attempt raises the target, or null. Guarded by this object. */
  private @Nullable Long plannedVersion;

  private StateChecksum checksum = StateChecksum.EMPTY;
  private StateChecksum unleasedChecksum = StateChecksum.EMPTY;
  private long writtenBytes;

  /**
   * @param bumpsVersion false to leave the version and the history of an empty target as they are
   * @param progressListener receives a sentence from time to time
   */
  public BatchRestore(
      BatchTarget target,
      RecoveryTarget requested,
      String storageUrl,
      SortResources resources,
      boolean bumpsVersion,
      Consumer<String> progressListener) {
    this.requested = requested;
    this.storageUrl = storageUrl;
    this.target = target;
    this.resources = resources;
    this.bumpsVersion = bumpsVersion;
    this.progressListener = progressListener;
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
    return runAttempt(point, /* isDryRun= */ true);
  }

  /** Restores {@code point} into empty ranges, or resumes its unfinished restore. */
  public Result runRestore(RecoveryPoint point) {
    return runAttempt(point, /* isDryRun= */ false);
  }

  private Result runAttempt(RecoveryPoint point, boolean isDryRun) {
    checkTarget(point);
    checksum = StateChecksum.EMPTY;
    unleasedChecksum = StateChecksum.EMPTY;
    var reader = new BackupReader(point.backup(), resources);
    OptionalLong sourceVersion = reader.findSourceVersion(point.timestamp());
    List<String> warnings = new ArrayList<>();
    if (sourceVersion.isPresent() && target instanceof VersionedTarget versioned) {
      warnings.addAll(
          planVersion(versioned, VersionBump.read(point, sourceVersion.getAsLong(), resources)));
    }
    // The bundled store has no leases, although its backup can inherit records with them.
    boolean restoresLeases = sourceVersion.isPresent() && target.supportsLeases();
    try (var leasedRows = new LeasedRows(resources)) {
      reader.exportState(
          point.timestamp(),
          point.ranges(),
          page -> {
            List<Change> changes = page.stream().filter(it -> isRestorable(it.key())).toList();
            List<Row> rows = toRows(restoresLeases ? leasedRows.deferLeased(changes) : changes);
            return new WrittenPage(
                computeChecksum(toRows(changes)),
                computeChecksum(rows),
                isDryRun ? List.of() : writeMissingRows(point, rows));
          },
          this::recordPage);
      if (!isDryRun) {
        finishRestore(point, leasedRows);
      }
      warnings.addAll(leasedRows.listWarnings());
      return new Result(
          checksum,
          sourceVersion,
          writtenBytes,
          leasedRows.getRowCount(),
          !isDryRun && target instanceof VersionedTarget versioned
              ? OptionalLong.of(retryCall(versioned::readVersion))
              : OptionalLong.empty(),
          warnings);
    }
  }

  /** Decides whether to raise the version, without a write. Returns the warnings. */
  private synchronized List<String> planVersion(VersionedTarget versioned, VersionBump bump) {
    long minVersion = bump.getMinVersion();
    List<String> warnings = new ArrayList<>(bump.warnings());
    Optional<Long> raisedVersion = unfinished.map(BatchProgress::raisedVersion);
    Optional<Long> storedGoal = unfinished.map(BatchProgress::minVersion);
    if (raisedVersion.isPresent()) {
      if (raisedVersion.get() <= bump.lastSourceVersion()) {
        warnings.add(
            "the source has reached revision %d since the target was raised to %d"
                .formatted(bump.lastSourceVersion(), raisedVersion.get()));
      }
    } else if (!bumpsVersion) {
      warnings.add(
          "the target's revision is not raised above the source's, which reached %d"
              .formatted(bump.lastSourceVersion()));
    } else if (storedGoal.isPresent() || (unfinished.isEmpty() && retryCall(versioned::isEmpty))) {
      // The source may have passed the stored goal, under which no row has been written.
      long goal = Math.max(minVersion, storedGoal.orElse(0L));
      RETRIES.retryStep("the target", () -> versioned.checkReachable(goal));
      plannedVersion = goal;
    } else {
      long version = retryCall(versioned::readVersion);
      // A target that is the source itself has reached that version, and its watches continue.
      if (version < (unfinished.isEmpty() ? bump.lastSourceVersion() : minVersion)) {
        warnings.add(
            "the target has revision %d and the source reached %d, but a restore raises the revision only of a target without any key"
                .formatted(version, bump.lastSourceVersion()));
      }
    }
    return warnings.stream().map(cause -> cause + ". " + versioned.getRestartAdvice()).toList();
  }

  private void finishRestore(RecoveryPoint point, LeasedRows leasedRows) {
    // Ranges without a key have no page.
    claimTarget(point);
    raiseVersion();
    checkUnleasedRows(point.ranges(), leasedRows);
    writtenBytes +=
        leasedRows
            .streamPages()
            .gather(
                Gatherers.mapConcurrent(
                    MAX_PARALLEL_WRITES,
                    rows -> {
                      writeRows(rows);
                      return countBytes(rows);
                    }))
            .reduce(0L, Long::sum);
    replaceProgress(Optional.empty());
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
  private List<Row> writeMissingRows(RecoveryPoint point, List<Row> rows) {
    claimTarget(point);
    raiseVersion();
    Key resumeKey = unfinished.map(it -> Key.parseHex(it.nextKeyHex())).orElse(Key.MINIMUM);
    List<Row> missingRows =
        rows.stream().filter(row -> row.key().compareTo(resumeKey) >= 0).toList();
    if (!missingRows.isEmpty()) {
      writeRows(missingRows);
    }
    return missingRows;
  }

  private void writeRows(List<Row> rows) {
    writePermits.acquireUninterruptibly();
    try {
      RETRIES.retryStep("the target", () -> target.writeRows(rows));
    } finally {
      writePermits.release();
    }
  }

  private static List<Row> toRows(List<Change> changes) {
    return changes.stream()
        .map(change -> new Row(change.key(), requireNonNull(change.value())))
        .toList();
  }

  private static long countBytes(List<Row> rows) {
    return rows.stream().mapToLong(Row::getLogicalBytes).sum();
  }

  private boolean isRestorable(Key key) {
    boolean isReserved = target.getReservedRanges().contains(key);
    if (isReserved) {
      logger.warn("Omitting key '{}': the target reserves it for the backup", key);
    }
    return !isReserved;
  }

  /** Runs in key order. */
  private synchronized void recordPage(WrittenPage page) {
    checksum = checksum.plus(page.checksum());
    unleasedChecksum = unleasedChecksum.plus(page.unleasedChecksum());
    long previousInterval = writtenBytes / PROGRESS_INTERVAL_BYTES;
    writtenBytes += countBytes(page.rows());
    if (writtenBytes / PROGRESS_INTERVAL_BYTES > previousInterval) {
      Key nextKey = page.rows().getLast().key().getSuccessor();
      replaceProgress(progress.map(current -> current.withNextKey(nextKey)));
      progressListener.accept("Restored %,d keys so far.".formatted(unleasedChecksum.keyCount()));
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
      replaceProgress(
          plannedVersion == null
              ? unfinished
              : unfinished.map(it -> it.markChecked(plannedVersion)));
      if (unfinished.get().minVersion() != null) {
        checkEmpty(point.ranges());
      }
    } else {
      var unchecked = BatchProgress.createUnchecked(point, requested, storageUrl);
      replaceProgress(Optional.of(unchecked));
      try {
        checkEmpty(point.ranges());
      } catch (InvalidInputException e) {
        replaceProgress(Optional.empty());
        throw e;
      }
      replaceProgress(Optional.of(unchecked.markChecked(plannedVersion)));
    }
    isTargetClaimed = true;
  }

  /** Does nothing once the progress record has no version left to reach. */
  private synchronized void raiseVersion() {
    BatchProgress current = progress.orElseThrow();
    Long minVersion = current.minVersion();
    if (minVersion == null) {
      return;
    }
    if (bumpsVersion && target instanceof VersionedTarget versioned) {
      long version = 0;
      long nextReportVersion = 0;
      while (version < minVersion) {
        version = retryCall(() -> versioned.raiseVersion(minVersion));
        if (version >= nextReportVersion && version < minVersion) {
          progressListener.accept(
              "Raising the target's revision: %,d of %,d.".formatted(version, minVersion));
          nextReportVersion = version + PROGRESS_INTERVAL_VERSIONS;
        }
      }
      replaceProgress(Optional.of(current.markRaised()));
    } else {
      replaceProgress(Optional.of(current.markChecked(null)));
    }
  }

  private synchronized void replaceProgress(Optional<BatchProgress> replacement) {
    replaceProgressText(
        target, progress.map(BatchProgress::toJson), replacement.map(BatchProgress::toJson));
    progress = replacement;
  }

  static void replaceProgressText(
      ProgressStore store, Optional<String> expectedText, Optional<String> newText) {
    // An attempt whose reply was lost may already have replaced the record.
    if (!retryCall(
        () ->
            store.replaceProgress(expectedText, newText) || store.readProgress().equals(newText))) {
      throw new InvalidInputException(
          "another restore is using the target; its progress record is "
              + retryCall(store::readProgress).orElse("deleted"));
    }
  }

  /** An earlier attempt may have written leased rows, and they may have expired since. */
  private void checkUnleasedRows(KeyRanges ranges, LeasedRows leasedRows) {
    StateChecksum actual = computeTargetChecksum(ranges, leasedRows.openKeyTest());
    if (!actual.equals(unleasedChecksum)) {
      throw new TidemarkException(
          ("the target has %d keys with checksum %s; expected %d keys with checksum %s. Another"
                  + " client may have written to it; restore into an empty target")
              .formatted(actual.keyCount(), actual, unleasedChecksum.keyCount(), unleasedChecksum));
    }
  }

  private StateChecksum computeTargetChecksum(KeyRanges ranges, Predicate<Key> isOmitted) {
    StateChecksum total = StateChecksum.EMPTY;
    for (KeyRange range : listRowRanges(ranges)) {
      Key startKey = range.startKey();
      while (range.contains(startKey)) {
        var remaining = new KeyRange(startKey, range.endKey());
        List<Row> rows = retryCall(() -> target.scanRows(remaining, SCAN_PAGE_BYTES));
        total =
            total.plus(
                computeChecksum(rows.stream().filter(row -> !isOmitted.test(row.key())).toList()));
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

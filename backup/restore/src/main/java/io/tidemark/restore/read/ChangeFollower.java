package io.tidemark.restore.read;

import io.tidemark.api.Change;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.RangeDelete;
import io.tidemark.api.source.VersionRecords;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.BackupCatalog;
import io.tidemark.catalog.HistoryPeriod;
import io.tidemark.catalog.IncarnationSelector;
import io.tidemark.restore.scan.LogTail;
import io.tidemark.restore.sort.ExternalSorter;
import io.tidemark.restore.sort.RecordCursor;
import io.tidemark.restore.sort.SortResources;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Delivers the writes of a task in commit order as they are published, one proven period at a time.
 * It follows a continued backup from the parent to the child.
 *
 * <p>Invariant: every write up to {@link #getResolvedTs} has been delivered once, and no later one.
 * A call that fails on storage delivers nothing and can be repeated. Not thread-safe.
 */
public final class ChangeFollower implements AutoCloseable {
  private final IncarnationSelector selector;
  private final SortResources resources;
  private final KeyRanges ranges;

  /** The incarnation that is being read, and its descendants. The last period has no end. */
  private final Deque<HistoryPeriod> periods = new ArrayDeque<>();

  private long resolvedTs;
  private boolean hasEnded;
  private @Nullable LogTail tail;

  /** The source's version in the last delivered version record, if an adapter connected it. */
  private OptionalLong lastVersion = OptionalLong.empty();

  /**
   * Starts after {@code fromTs}, or at the earliest time if that is empty.
   *
   * @param ranges interpreted by {@link Backup#selectRanges}
   */
  public ChangeFollower(
      IncarnationSelector selector,
      OptionalLong fromTs,
      KeyRanges ranges,
      SortResources resources) {
    this.selector = selector;
    this.resources = resources;
    Backup newest = openBackup(selector.selectForFollowing(fromTs));
    this.ranges = newest.selectRanges(ranges);
    periods.addAll(listPeriods(newest, fromTs));
    resolvedTs = periods.getFirst().fromTs();
  }

  private List<HistoryPeriod> listPeriods(Backup newest, OptionalLong fromTs) {
    return selector.requested().isPresent()
        ? List.of(new HistoryPeriod(newest, fromTs.orElse(newest.getEarliestTs()), Long.MAX_VALUE))
        : HistoryPeriod.listPeriodsToResume(newest, fromTs);
  }

  private Backup openBackup(BackupLayout layout) {
    return Backup.open(selector.store(), layout, selector.encryption());
  }

  public long getResolvedTs() {
    return resolvedTs;
  }

  /** Returns the incarnation that is being read. */
  public BackupLayout getLayout() {
    return periods.getFirst().backup().layout();
  }

  /** Returns whether the last poll found that incarnation removed or failed, and fully read. */
  public boolean hasEnded() {
    return hasEnded;
  }

  /**
   * Delivers the next period, and returns whether there was one. It does not wait for a publish.
   *
   * @throws io.tidemark.api.DamagedBackupException if a published time cannot be proven
   * @throws InvalidInputException if the writes after the resolved time have expired
   */
  public boolean readNextPeriod(Consumer<Change> consumer, Consumer<RangeDelete> deleteConsumer) {
    if (resolvedTs >= periods.getFirst().toTs()) {
      closeTail();
      periods.removeFirst();
      lastVersion = OptionalLong.empty();
      // The state does not change from the restored time until the child's start.
      resolvedTs = Math.max(resolvedTs, periods.getFirst().fromTs());
      return true;
    }
    Checkpoint checkpoint = new BackupCatalog(selector.store()).readCheckpoint(getLayout());
    long limitTs =
        Math.min(checkpoint.findCheckpointTs().orElse(resolvedTs), periods.getFirst().toTs());
    hasEnded = limitTs <= resolvedTs && isEnded(checkpoint);
    if (limitTs <= resolvedTs) {
      return false;
    }
    if (tail == null || tail.getResolvedTs() != resolvedTs) {
      closeTail();
      tail = openTail();
    }
    Optional<LogTail.Period> period =
        tail == null
            ? Optional.empty()
            : tail.readNextPeriod(checkpoint.publication().orElseThrow(), limitTs);
    if (period.isPresent()) {
      deliverWrites(
          sortBlocks(period.get().blocks()),
          new TreeSet<>(period.get().rangeDeletes()),
          period.get().untilTs(),
          consumer,
          deleteConsumer);
    } else {
      closeTail();
      scanPeriod(limitTs, consumer, deleteConsumer);
    }
    return true;
  }

  private static boolean isEnded(Checkpoint checkpoint) {
    return checkpoint.lifecycle().state() == CheckpointState.REMOVED
        || checkpoint.lifecycle().state() == CheckpointState.FAILED;
  }

  /** Returns null while the next writes are in a compacted log. */
  private @Nullable LogTail openTail() {
    return openBackup(getLayout())
        .readWithCurrentWindow(
            current ->
                resolvedTs < current.getCompactedTs() || resolvedTs < current.getEarliestTs()
                    ? Optional.<LogTail>empty()
                    : Optional.of(
                        new LogTail(current, addVersionRange(current), resolvedTs, resources)))
        .orElse(null);
  }

  private KeyRanges addVersionRange(Backup backup) {
    return backup
        .selectRanges(ranges)
        .union(backup.selectRanges(KeyRanges.ALL).intersect(VersionRecords.RANGE));
  }

  /** Reads up to the end of one compacted log, or to {@code limitTs}, without an earlier proof. */
  private void scanPeriod(
      long limitTs, Consumer<Change> consumer, Consumer<RangeDelete> deleteConsumer) {
    Backup backup = openBackup(getLayout());
    long untilTs =
        backup.window().getCompactedLogsList().stream()
            .mapToLong(CompactedLogEntry::getUntilTs)
            .filter(logEndTs -> logEndTs > resolvedTs)
            .reduce(limitTs, Math::min);
    NavigableSet<RangeDelete> rangeDeletes = new TreeSet<>();
    ExternalSorter writes =
        new BackupReader(backup, resources)
            .sortChanges(resolvedTs, untilTs, addVersionRange(backup), rangeDeletes);
    deliverWrites(writes, rangeDeletes, untilTs, consumer, deleteConsumer);
  }

  private ExternalSorter sortBlocks(List<byte[]> blocks) {
    return new BackupReader(periods.getFirst().backup(), resources).sortBlocksByCommitTs(blocks);
  }

  private void deliverWrites(
      ExternalSorter writes,
      NavigableSet<RangeDelete> rangeDeletes,
      long untilTs,
      Consumer<Change> consumer,
      Consumer<RangeDelete> deleteConsumer) {
    try (writes) {
      OptionalLong version = checkVersionOrder(writes, untilTs);
      CommitOrder.forEachWrite(writes, rangeDeletes, consumer, deleteConsumer);
      lastVersion = version;
      resolvedTs = untilTs;
    }
  }

  /**
   * Returns the last version. Only a record that may repeat a commit needs {@link VersionHistory},
   * which reads from the last snapshot.
   */
  private OptionalLong checkVersionOrder(ExternalSorter writes, long untilTs) {
    OptionalLong version = lastVersion;
    if (!VersionHistory.hasVersionRecords(periods.getFirst().backup())) {
      return version;
    }
    boolean mayRepeat = false;
    for (RecordCursor cursor = writes.openCursor(KeyRange.ALL); cursor.advanceRecord(); ) {
      Change change = CommitOrder.removePrefix(cursor.decodeChange());
      if (VersionRecords.isVersionRecord(change)) {
        long nextVersion = VersionRecords.parseVersion(change);
        mayRepeat |= nextVersion <= version.orElse(Long.MAX_VALUE);
        version = OptionalLong.of(nextVersion);
      }
    }
    if (mayRepeat) {
      new VersionHistory(openBackup(getLayout()), resources).checkInterval(resolvedTs, untilTs);
    }
    return version;
  }

  /**
   * Goes on with a child that has taken over the history, if there is one. Call it when a poll has
   * found no period. It lists the task's incarnations.
   *
   * @throws InvalidInputException if the child lacks delivered writes, or if the incarnation has
   *     ended and another one does not continue it
   */
  public void followSuccessor() {
    BackupLayout newest;
    try {
      newest = selector.selectForFollowing(OptionalLong.of(resolvedTs));
    } catch (InvalidInputException e) {
      if (hasEnded) {
        throw e;
      }
      return; // This incarnation can still publish, so it remains the history to follow.
    }
    if (newest.equals(periods.getLast().backup().layout())) {
      return;
    }
    Backup successor = openBackup(newest);
    if (HistoryPeriod.listPeriods(successor, OptionalLong.empty(), Long.MAX_VALUE).stream()
        .noneMatch(period -> period.backup().layout().equals(getLayout()))) {
      throw new InvalidInputException(
          "incarnation %s does not continue incarnation %s, whose writes end at %s; follow it with --incarnation and --from earliest"
              .formatted(
                  newest.incarnation(), getLayout().incarnation(), Timestamps.format(resolvedTs)));
    }
    List<HistoryPeriod> newPeriods = listPeriods(successor, OptionalLong.of(resolvedTs));
    closeTail();
    periods.clear();
    periods.addAll(newPeriods);
    lastVersion = OptionalLong.empty();
    hasEnded = false;
    resolvedTs = Math.max(resolvedTs, periods.getFirst().fromTs());
  }

  private void closeTail() {
    if (tail != null) {
      tail.close();
      tail = null;
    }
  }

  @Override
  public void close() {
    closeTail();
  }
}

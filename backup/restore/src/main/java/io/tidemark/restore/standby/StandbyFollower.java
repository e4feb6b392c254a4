package io.tidemark.restore.standby;

import com.google.common.util.concurrent.RateLimiter;
import io.prometheus.metrics.core.metrics.Counter;
import io.tidemark.api.Change;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Timestamps;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.restore.StandbyStore;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.Successor;
import io.tidemark.catalog.Backup;
import io.tidemark.registry.standby.StandbyRecord;
import io.tidemark.registry.standby.StandbyRecord.Reason;
import io.tidemark.registry.standby.StandbyRegistry;
import io.tidemark.restore.sort.SortResources;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;

/**
 * Applies the periods of one incarnation to a seeded standby. It starts from the times that the
 * groups have reached, and several may run at once. After a failure it must be closed. Not
 * thread-safe.
 */
final class StandbyFollower implements AutoCloseable {
  /** The writes in memory, which the groups store in parallel. */
  private static final long MAX_BATCH_BYTES = 16 << 20;

  private static final int CHANGE_OVERHEAD_BYTES = 128;

  /** A healthy source publishes at least this often. */
  private static final Duration MAX_CHECKPOINT_AGE = Duration.ofSeconds(30);

  private static final Counter RECORDS =
      Counter.builder()
          .name("tidemark_standby_written_records_total")
          .help("Records that this node has read from a backup and written to the standby.")
          .register();

  private final StandbyStore target;
  private final StandbyRegistry registry;
  private final StandbyStore.Standby standby;
  private final StandbyBackup backup;
  private final PeriodReader reader;
  private final RateLimiter listingLimiter = RateLimiter.create(/* permitsPerSecond= */ 0.1);

  StandbyFollower(
      StandbyStore target,
      StandbyRegistry registry,
      StandbyRecord record,
      SortResources resources) {
    this.target = target;
    this.registry = registry;
    standby = record.spec().toStandby();
    long writtenTs = target.readWrittenTimes(standby).minTs();
    if (writtenTs == 0) {
      throw StandbyBlockedException.forMissingSeed("a group has lost ranges of the standby");
    }
    publishAppliedTs(writtenTs);
    backup = StandbyBackup.open(record);
    reader = new PeriodReader(backup::openBackup, standby.ranges(), writtenTs, resources);
  }

  boolean isReading(StandbyRecord record) {
    return record.spec().id().equals(standby.id())
        && record.incarnation().equals(backup.location().layout().incarnation());
  }

  /** Applies one period, and returns whether another one is published already. */
  boolean applyNextPeriod(StandbyRecord record) {
    Checkpoint checkpoint = backup.readCheckpoint();
    long endTs = findHistoryEndTs(record, checkpoint);
    long limitTs =
        endTs > reader.getResolvedTs()
            ? record.selectLimitTs(endTs, target.fetchTimestamp())
            : endTs;
    if (limitTs <= reader.getResolvedTs()) {
      checkIdleState(record, checkpoint);
      return false;
    }
    reader.readNextPeriod(checkpoint, limitTs, this::applyPeriod);
    return reader.getResolvedTs() < limitTs;
  }

  /** Returns the checkpoint, or the base of a successor's child, which it follows from there. */
  private long findHistoryEndTs(StandbyRecord record, Checkpoint checkpoint) {
    Optional<IncarnationId> successor =
        backup.getSuccession().findSuccessor(checkpoint).map(Successor::child);
    if (record.promotion() != null
        || successor.isEmpty()
        || successor.get().equals(record.spec().deriveChildId())) {
      return checkpoint.getBaselineTs();
    }
    long baseTs = readBaseTs(successor.get(), checkpoint.getIncarnation());
    if (baseTs < record.assignedTs()) {
      throw StandbyBlockedException.forMissingSeed(
          "incarnation %s continues the backup from %s, and the standby has later writes"
              .formatted(successor.get(), Timestamps.format(baseTs)));
    }
    if (reader.getResolvedTs() == baseTs) {
      registry.updateRecord(standby.id(), stored -> stored.followChild(successor.get(), baseTs));
    }
    return baseTs;
  }

  private long readBaseTs(IncarnationId childId, IncarnationId parentId) {
    Backup child;
    try {
      child = backup.openIncarnation(childId);
    } catch (DamagedBackupException e) {
      throw new StandbyBlockedException(
          Reason.SOURCE_STALLED,
          "incarnation %s succeeds the source, and cannot be read yet: %s"
              .formatted(childId, e.getMessage()));
    }
    if (!child.openParent().layout().incarnation().equals(parentId)
        || !standby.ranges().subtract(child.readTaskRanges()).isEmpty()) {
      throw StandbyBlockedException.forMissingSeed(
          "incarnation %s does not continue the standby's ranges".formatted(childId));
    }
    return child.getParentLink().restoredTs();
  }

  private void checkIdleState(StandbyRecord record, Checkpoint checkpoint) {
    if (record.promotion() != null) {
      // No later period would show that a group has lost the last one.
      if (target.readWrittenTimes(standby).minTs() < reader.getResolvedTs()) {
        throw new UnavailableException("a group has lost writes, which are applied again");
      }
      return;
    }
    long checkpointTs = checkpoint.getBaselineTs();
    if (checkpointTs <= reader.getResolvedTs()
        && Timestamps.toInstant(checkpointTs).isBefore(Instant.now().minus(MAX_CHECKPOINT_AGE))) {
      if (listingLimiter.tryAcquire()
          && !backup.getSuccession().listLaterIncarnations().isEmpty()) {
        throw StandbyBlockedException.forMissingSeed("the source has started the task again");
      }
      throw new StandbyBlockedException(
          Reason.SOURCE_STALLED,
          "incarnation %s is %s, and has published nothing after %s"
              .formatted(
                  checkpoint.getIncarnation(),
                  checkpoint.getState(),
                  Timestamps.format(checkpointTs)));
    }
  }

  private void applyPeriod(long afterTs, long untilTs, Iterator<Change> changes) {
    if (registry.updateRecord(standby.id(), stored -> stored.assignPeriod(untilTs)).assignedTs()
        < untilTs) {
      throw new UnavailableException(
          "the standby ends before the period up to " + Timestamps.format(untilTs));
    }
    KeyRanges remaining = standby.ranges();
    List<Change> batch = new ArrayList<>();
    long batchBytes = 0;
    while (changes.hasNext()) {
      Change change = changes.next();
      if (batchBytes >= MAX_BATCH_BYTES) {
        // The key of change can have versions in both batches, so its range completes later.
        int splitIndex = findFirstVersion(batch, change.key());
        KeyRanges rest = remaining.intersect(new KeyRange(change.key(), Key.MAXIMUM));
        writeBatch(remaining.subtract(rest), afterTs, untilTs, batch.subList(0, splitIndex));
        if (splitIndex < batch.size()) {
          writeBatch(
              KeyRanges.of(KeyRange.ofKey(change.key())),
              afterTs,
              afterTs,
              batch.subList(splitIndex, batch.size()));
        }
        remaining = rest;
        batch = new ArrayList<>();
        batchBytes = 0;
      }
      batch.add(change);
      batchBytes += change.getLogicalBytes() + CHANGE_OVERHEAD_BYTES;
    }
    writeBatch(remaining, afterTs, untilTs, batch);
    publishAppliedTs(untilTs);
  }

  /** Returns the index from which {@code batch} has only versions of {@code key}. */
  private static int findFirstVersion(List<Change> batch, Key key) {
    int index = batch.size();
    while (index > 0 && batch.get(index - 1).key().equals(key)) {
      index--;
    }
    return index;
  }

  private void writeBatch(KeyRanges ranges, long afterTs, long untilTs, List<Change> changes) {
    target.writeChanges(standby, new StandbyStore.Batch(ranges, afterTs, untilTs, changes));
    RECORDS.inc(changes.size());
  }

  /** The groups come first, so that a read sees every time that the status has shown. */
  private void publishAppliedTs(long appliedTs) {
    target.publishAppliedTs(standby, appliedTs);
    registry.updateRecord(standby.id(), stored -> stored.recordApplied(appliedTs));
  }

  @Override
  public void close() {
    reader.close();
    backup.close();
  }
}

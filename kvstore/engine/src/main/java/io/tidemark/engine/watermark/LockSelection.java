package io.tidemark.engine.watermark;

import static java.util.Comparator.comparingLong;

import io.tidemark.api.KeyRanges;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.OpenLock;
import io.tidemark.engine.transaction.Lock;
import io.tidemark.engine.transaction.LockTable;
import io.tidemark.engine.transaction.LockedTransaction;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Divides the transactions that would hold a task's watermark below a target into those whose locks
 * a backup stores, and those that need a floor. See journal/decision-log.md.
 *
 * @param locks the locks of the stored transactions that are at or below the target
 */
public record LockSelection(
    Set<Long> storedStartTimestamps, List<OpenLock> locks, List<LockedTransaction> unstored) {
  /** A floor costs the same at any size, so it is cheaper for a transaction beyond these limits. */
  private static final int MAX_TRANSACTION_LOCK_COUNT = 1024;

  private static final int MAX_TRANSACTION_BYTES = 256 << 10;

  /** Bounds a segment, and the memory of a reader. */
  private static final int MAX_TOTAL_BYTES = 1 << 20;

  private static final int LOCK_HEADER_BYTES = 24;

  /**
   * Selects among the transactions with a lock at or below {@code targetTs}, the oldest first.
   *
   * @param taskRanges the keys whose decisions the backup holds
   */
  public static LockSelection selectLocks(LockTable table, KeyRanges taskRanges, long targetTs) {
    Set<Long> storedStartTimestamps = new HashSet<>();
    List<OpenLock> openLocks = new ArrayList<>();
    List<LockedTransaction> unstored = new ArrayList<>();
    List<LockedTransaction> transactions =
        new ArrayList<>(table.listUnboundedTransactions(targetTs));
    transactions.sort(comparingLong(LockedTransaction::startTs));
    long oldestTs = Timestamps.minus(targetTs, OpenLock.MAX_AGE);
    long totalBytes = 0;
    for (LockedTransaction transaction : transactions) {
      if (totalBytes >= MAX_TOTAL_BYTES
          || transaction.minCommitTs() < oldestTs
          || !taskRanges.contains(transaction.lock().primaryKey())
          || table.countLocks(transaction.startTs()) > MAX_TRANSACTION_LOCK_COUNT) {
        unstored.add(transaction);
        continue;
      }
      List<Lock> locks =
          table.listTransactionLocks(transaction.startTs()).stream()
              .filter(lock -> lock.hasWrite() && lock.blocksTimestamp(targetTs))
              .toList();
      long byteCount =
          locks.stream().mapToLong(lock -> LOCK_HEADER_BYTES + lock.getLogicalBytes()).sum();
      if (byteCount > MAX_TRANSACTION_BYTES || !locks.stream().allMatch(Lock::isStorable)) {
        unstored.add(transaction);
        continue;
      }
      totalBytes += byteCount;
      storedStartTimestamps.add(transaction.startTs());
      for (Lock lock : locks) {
        openLocks.add(new OpenLock(lock.key(), lock.startTs(), lock.minCommitTs(), lock.value()));
      }
    }
    return new LockSelection(storedStartTimestamps, openLocks, unstored);
  }
}

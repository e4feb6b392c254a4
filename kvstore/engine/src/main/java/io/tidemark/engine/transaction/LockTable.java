package io.tidemark.engine.transaction;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Collections2;
import com.google.common.collect.Comparators;
import com.google.common.collect.FluentIterable;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Limits;
import io.tidemark.api.proto.LockInfo;
import io.tidemark.engine.proto.GroupSnapshot;
import io.tidemark.engine.region.Region;
import io.tidemark.engine.region.RegionTable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The locks of a group, in memory, by key and by transaction. During a move it also has locks on
 * keys that the group does not hold; those are a copy, and nothing may change them.
 */
public final class LockTable {
  /** Below this size no prewrite is refused, so the transactions need no ranking. */
  private static final long MIN_RANKED_BYTES = 8 << 20;

  /** A move copies all locks of a key in one page, so no further lock joins at this size. */
  private static final int MAX_SHARED_BYTES = 1 << 20;

  private final RegionTable regions;

  /** Each list is immutable and in the order of the prewrites. It has one lock, or shared ones. */
  private final NavigableMap<Key, List<Lock>> locksByKey = new TreeMap<>();

  private final Map<Long, TransactionLocks> transactionsByStartTs = new HashMap<>();

  /** The primary locks that commit at the requested timestamp or not at all. */
  private final NavigableMap<Long, Lock> exactPrimariesByStartTs = new TreeMap<>();

  private long heapBytes;
  private int lockCount;

  public LockTable(RegionTable regions, GroupSnapshot snapshot) {
    this.regions = regions;
    snapshot.getLocksList().forEach(message -> putLock(Lock.fromMessage(message)));
  }

  /** Returns the locks on {@code key}, in the order in which they were taken. */
  public List<Lock> findLocks(Key key) {
    List<Lock> locks = locksByKey.get(key);
    return locks == null ? List.of() : Lists.transform(locks, this::applyPush);
  }

  /** Returns a live view of the locks in {@code range}, in key order. */
  public FluentIterable<Lock> findLocks(KeyRange range) {
    return FluentIterable.concat(locksByKey.subMap(range.startKey(), range.endKey()).values())
        .transform(this::applyPush);
  }

  /** Returns the locks that keep another transaction from locking {@code key}. */
  public List<Lock> findConflictingLocks(Key key, boolean isShared) {
    List<Lock> locks = findLocks(key);
    if (!isShared || locks.isEmpty() || !locks.getFirst().isShared()) {
      return locks;
    }
    return locks.size() < Limits.MAX_SHARED_LOCKS
            && locks.stream().mapToInt(Lock::getLogicalBytes).sum() < MAX_SHARED_BYTES
        ? List.of()
        : List.of(locks.getFirst());
  }

  /** Returns the lock on {@code key} if it belongs to the transaction. */
  @Nullable Lock findLock(Key key, long startTs) {
    TransactionLocks transaction = transactionsByStartTs.get(startTs);
    if (transaction == null) {
      return null;
    }
    Lock lock = transaction.getLocksByKey().get(key);
    return lock == null ? null : transaction.applyPush(lock);
  }

  /** Returns the primary key that the transaction's locks name, unless it is {@code key}. */
  @Nullable Key findOtherPrimaryKey(Key key, long startTs) {
    Lock lock = findLock(key, startTs);
    if (lock != null) {
      return lock.isPrimary() ? null : lock.primaryKey();
    }
    TransactionLocks transaction = transactionsByStartTs.get(startTs);
    // A faulty client can name several primaries, and each of its locks must remain resolvable.
    return transaction == null || transaction.hasLockWithPrimaryKey(key)
        ? null
        : transaction.getFirstLock().primaryKey();
  }

  /** Returns a transaction's locks on held keys, in key order so that all replicas agree. */
  public List<Lock> listTransactionLocks(long startTs) {
    TransactionLocks transaction = transactionsByStartTs.get(startTs);
    return transaction == null
        ? List.of()
        : transaction.getLocksByKey().values().stream()
            .filter(lock -> regions.holdsKey(lock.key()))
            .map(transaction::applyPush)
            .toList();
  }

  /**
   * Returns the transactions with a {@code min_commit_ts} at or below {@code timestamp}, except
   * those that are certain to commit above the group's closed timestamp.
   */
  public List<LockedTransaction> listUnboundedTransactions(long timestamp) {
    List<LockedTransaction> result = new ArrayList<>();
    for (TransactionLocks transaction : transactionsByStartTs.values()) {
      LockedTransaction summary = transaction.getSummary();
      if (summary.minCommitTs() <= timestamp && !commitsAboveClosedTs(transaction)) {
        result.add(summary);
      }
    }
    return result;
  }

  /** Returns whether the primary of {@code lock} is in this group and allows a later commit. */
  public boolean commitsAboveClosedTs(Lock lock) {
    return commitsAboveClosedTs(getTransaction(lock.startTs()));
  }

  private boolean commitsAboveClosedTs(TransactionLocks transaction) {
    Lock primary = transaction.getPrimaryLock();
    return primary != null && primary.allowsLaterCommit() && regions.holdsKey(primary.key());
  }

  /** Returns the held regions in which a transaction has locks. It visits one lock of each. */
  public List<KeyRange> listLockedRegions(long startTs) {
    NavigableSet<Key> keys = getTransaction(startTs).getLocksByKey().navigableKeySet();
    List<KeyRange> ranges = new ArrayList<>();
    Key key = keys.first();
    while (key != null) {
      Region region = regions.findRegion(key);
      if (region == null) {
        Key nextStartKey = regions.findNextStartKey(key);
        key = nextStartKey == null ? null : keys.ceiling(nextStartKey);
      } else {
        ranges.add(region.range());
        key = keys.ceiling(region.range().endKey());
      }
    }
    return ranges;
  }

  /** Returns the primary locks that do not allow a later commit, up to {@code maxStartTs}. */
  public Collection<Lock> findExactPrimaries(long maxStartTs) {
    return applyPushes(exactPrimariesByStartTs.headMap(maxStartTs, /* inclusive= */ true).values());
  }

  /**
   * Returns one lock for each transaction that may still commit a held key of {@code ranges} at or
   * below {@code timestamp}, oldest transaction first.
   */
  public List<LockInfo> listBlockingLocks(List<KeyRange> ranges, long timestamp) {
    Map<Long, LockInfo> locksByStartTs = new TreeMap<>();
    for (KeyRange range : ranges) {
      for (Lock lock : findLocks(range)) {
        if (lock.blocksTimestamp(timestamp)
            && !locksByStartTs.containsKey(lock.startTs())
            && regions.holdsKey(lock.key())) {
          locksByStartTs.put(lock.startTs(), lock.toInfo());
        }
      }
    }
    return List.copyOf(locksByStartTs.values());
  }

  /**
   * Raises the {@code min_commit_ts} of a transaction's locks on held keys. It visits one lock of
   * each region, unless a move has left some of the locks outside the held regions.
   */
  void pushTransaction(long startTs, long minCommitTs) {
    TransactionLocks transaction = transactionsByStartTs.get(startTs);
    if (transaction == null) {
      return;
    }
    if (holdsAllKeys(transaction)) {
      transaction.raisePushedTs(minCommitTs);
    } else {
      listTransactionLocks(startTs).forEach(lock -> putLock(lock.raiseMinCommitTs(minCommitTs)));
    }
  }

  private boolean holdsAllKeys(TransactionLocks transaction) {
    NavigableSet<Key> keys = transaction.getLocksByKey().navigableKeySet();
    Key key = keys.first();
    while (key != null) {
      Region region = regions.findRegion(key);
      if (region == null) {
        return false;
      }
      key = keys.ceiling(region.range().endKey());
    }
    return true;
  }

  private Lock applyPush(Lock lock) {
    return getTransaction(lock.startTs()).applyPush(lock);
  }

  private Collection<Lock> applyPushes(Collection<Lock> storedLocks) {
    return Collections.unmodifiableCollection(Collections2.transform(storedLocks, this::applyPush));
  }

  /** Adds a lock, or replaces the same transaction's lock on the key. */
  public void putLock(Lock lock) {
    TransactionLocks transaction =
        transactionsByStartTs.computeIfAbsent(lock.startTs(), _ -> new TransactionLocks());
    // An earlier push must not apply to this lock: a replica that loads a snapshot would differ.
    transaction.takePushedLocks(lock).forEach(this::putLock);
    Lock previous = transaction.getLocksByKey().get(lock.key());
    locksByKey.merge(lock.key(), List.of(lock), (existing, _) -> mergeLock(existing, lock));
    heapBytes += lock.estimateHeapBytes();
    transaction.putLock(lock);
    if (lock.isPrimary() && !lock.allowsLaterCommit()) {
      exactPrimariesByStartTs.put(lock.startTs(), lock);
    }
    if (previous == null) {
      lockCount++;
    } else {
      heapBytes -= previous.estimateHeapBytes();
    }
  }

  private static List<Lock> mergeLock(List<Lock> existing, Lock lock) {
    List<Lock> merged = new ArrayList<>(existing);
    int index = Iterables.indexOf(existing, other -> other.startTs() == lock.startTs());
    if (index >= 0) {
      merged.set(index, lock);
    } else {
      checkState(
          lock.isShared() && existing.getFirst().isShared(),
          "key '%s' is locked by start_ts=%s and by start_ts=%s",
          lock.key(),
          existing.getFirst().startTs(),
          lock.startTs());
      merged.add(lock);
    }
    return merged;
  }

  void removeLock(Lock lock) {
    locksByKey.computeIfPresent(
        lock.key(),
        (_, existing) ->
            existing.size() == 1
                ? null
                : existing.stream().filter(other -> other.startTs() != lock.startTs()).toList());
    lockCount--;
    TransactionLocks transaction = getTransaction(lock.startTs());
    transaction.removeLock(lock);
    if (transaction.getLocksByKey().isEmpty()) {
      transactionsByStartTs.remove(lock.startTs());
    }
    if (lock.isPrimary() && !lock.allowsLaterCommit()) {
      exactPrimariesByStartTs.remove(lock.startTs());
    }
    heapBytes -= lock.estimateHeapBytes();
  }

  public void eraseRange(KeyRange range) {
    findLocks(range).toList().forEach(this::removeLock);
  }

  public int countLocks(long startTs) {
    return getTransaction(startTs).getLocksByKey().size();
  }

  public int getLockCount() {
    return lockCount;
  }

  public long getHeapBytes() {
    return heapBytes;
  }

  public LockUsage measureUsage() {
    if (heapBytes < MIN_RANKED_BYTES) {
      return new LockUsage(heapBytes, List.of());
    }
    Map<Long, Long> bytesByStartTs =
        Maps.toMap(transactionsByStartTs.keySet(), this::estimateTransactionBytes);
    return new LockUsage(
        heapBytes,
        bytesByStartTs.entrySet().stream()
            .collect(Comparators.greatest(2, Map.Entry.<Long, Long>comparingByValue()))
            .stream()
            .map(Map.Entry::getKey)
            .toList());
  }

  /** Extrapolates from one lock, so that the cost does not depend on the lock count. */
  private long estimateTransactionBytes(long startTs) {
    TransactionLocks transaction = getTransaction(startTs);
    return (long) transaction.getLocksByKey().size()
        * transaction.getFirstLock().estimateHeapBytes();
  }

  private TransactionLocks getTransaction(long startTs) {
    return requireNonNull(transactionsByStartTs.get(startTs));
  }

  public void saveState(GroupSnapshot.Builder snapshot) {
    Iterables.concat(locksByKey.values())
        .forEach(lock -> snapshot.addLocks(applyPush(lock).toMessage()));
  }
}

package io.tidemark.engine.transaction;

import io.tidemark.api.Key;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The locks of one transaction in one group. Neither a query nor a push takes time in proportion to
 * their number.
 */
final class TransactionLocks {
  private final NavigableMap<Key, Lock> locksByKey = new TreeMap<>();
  private final NavigableMap<Long, Integer> lockCountsByMinCommitTs = new TreeMap<>();
  private @Nullable Lock primaryLock;

  /** A {@code min_commit_ts} that applies to every lock, but that the stored locks may lack. */
  private long pushedTs;

  /**
   * Spares a watermark two tree lookups for each transaction. Null after any change. Concurrent
   * readers may each compute it, which is safe because it is immutable.
   */
  private @Nullable LockedTransaction summary;

  void putLock(Lock lock) {
    summary = null;
    Lock previous = locksByKey.put(lock.key(), lock);
    lockCountsByMinCommitTs.merge(lock.minCommitTs(), 1, Integer::sum);
    if (previous != null) {
      decrementCount(previous);
    }
    if (lock.isPrimary()) {
      primaryLock = lock;
    }
  }

  void removeLock(Lock lock) {
    summary = null;
    Lock removed = locksByKey.remove(lock.key());
    if (removed != null) {
      decrementCount(removed);
    }
    if (lock.isPrimary()) {
      primaryLock = null;
    }
  }

  /** Raises the {@code min_commit_ts} of every lock. */
  void raisePushedTs(long timestamp) {
    summary = null;
    pushedTs = Math.max(pushedTs, timestamp);
  }

  /** Returns one of the stored locks with its current {@code min_commit_ts}. */
  Lock applyPush(Lock lock) {
    return lock.minCommitTs() < pushedTs ? lock.raiseMinCommitTs(pushedTs) : lock;
  }

  /** Returns the locks that the caller must store again before it adds {@code newLock}. */
  List<Lock> takePushedLocks(Lock newLock) {
    if (newLock.minCommitTs() >= pushedTs) {
      return List.of();
    }
    List<Lock> pushedLocks = locksByKey.values().stream().map(this::applyPush).toList();
    pushedTs = 0;
    return pushedLocks;
  }

  NavigableMap<Key, Lock> getLocksByKey() {
    return locksByKey;
  }

  Lock getFirstLock() {
    return locksByKey.firstEntry().getValue();
  }

  /** Visits only one lock if {@code key} is the primary key of all of them. */
  boolean hasLockWithPrimaryKey(Key key) {
    return locksByKey.values().stream().anyMatch(lock -> lock.primaryKey().equals(key));
  }

  @Nullable Lock getPrimaryLock() {
    return primaryLock;
  }

  LockedTransaction getSummary() {
    LockedTransaction result = summary;
    if (result == null) {
      Lock lock = applyPush(getFirstLock());
      result =
          new LockedTransaction(
              lock.startTs(), Math.max(lockCountsByMinCommitTs.firstKey(), pushedTs), lock);
      summary = result;
    }
    return result;
  }

  private void decrementCount(Lock lock) {
    lockCountsByMinCommitTs.computeIfPresent(
        lock.minCommitTs(), (_, count) -> count == 1 ? null : count - 1);
  }
}

package io.tidemark.engine.transaction;

import static java.util.Objects.requireNonNullElseGet;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.ProtocolVersion;
import io.tidemark.api.proto.CheckTransactionRequest;
import io.tidemark.api.proto.CommitRequest;
import io.tidemark.api.proto.ForgetTransactionRequest;
import io.tidemark.api.proto.RecordDependencyRequest;
import io.tidemark.api.proto.ResolveLocksRequest;
import io.tidemark.api.proto.RollbackRequest;
import io.tidemark.api.proto.TransactionHeartbeatRequest;
import io.tidemark.api.proto.TransactionStatus;
import io.tidemark.engine.mvcc.GroupTimestamps;
import io.tidemark.engine.mvcc.VersionStore;
import io.tidemark.engine.region.AccessChecker;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The second phase of a commit: decides a transaction at its primary key, and applies the decision
 * to its locks.
 *
 * <p>At the primary, a transaction goes from absent to pending to committed, or from either of the
 * first two to rolled back. Both outcomes are final.
 */
public final class TransactionResolver {
  /** Receives each write at the moment at which it commits. */
  @FunctionalInterface
  public interface CommitSink {
    void commitWrite(Lock lock, long commitTs);
  }

  private final AccessChecker access;
  private final GroupTimestamps timestamps;
  private final VersionStore versions;
  private final LockTable locks;
  private final OutcomeStore outcomes;
  private final CommitSink commitSink;

  public TransactionResolver(
      AccessChecker access,
      GroupTimestamps timestamps,
      VersionStore versions,
      LockTable locks,
      OutcomeStore outcomes,
      CommitSink commitSink) {
    this.access = access;
    this.timestamps = timestamps;
    this.versions = versions;
    this.locks = locks;
    this.outcomes = outcomes;
    this.commitSink = commitSink;
  }

  public TransactionStatus commitTransaction(CommitRequest request, ProtocolVersion version) {
    Key primaryKey = parsePrimaryKey(request.getPrimaryKey(), request.getStartTs(), version);
    long startTs = request.getStartTs();
    Lock primary = locks.findLock(primaryKey, startTs);
    if (primary == null) {
      return findOutcomeOrRollBack(primaryKey, startTs);
    }
    Map<Key, Lock> namedLocks = findNamedLocks(request.getSecondaryKeysList(), startTs);
    namedLocks.put(primaryKey, primary);
    long minCommitTs = findLargestMinCommitTs(namedLocks.values());
    long commitTs = request.getCommitTs();
    if (primary.allowsLaterCommit()) {
      // Other groups rely on the closed timestamp as a floor for this transaction.
      commitTs = Longs.max(commitTs, minCommitTs, timestamps.getClosedTs() + 1);
    } else if (commitTs < minCommitTs) {
      // The primary takes over the bound, so it also rejects every duplicate of this request.
      locks.putLock(primary.raiseMinCommitTs(minCommitTs));
      return TransactionStatuses.createPending(minCommitTs);
    }
    if (primary.isShared()) {
      // Each transaction that shares the lock is decided here, so the key's versions stay in order.
      VersionStore.LatestRow row =
          requireNonNullElseGet(primary.cachedRow(), () -> versions.readLatestRow(primaryKey));
      if (isOvertaken(primaryKey, row, request.getCommitTs())) {
        return recordRollback(primaryKey, startTs);
      }
      commitTs = Math.max(commitTs, row.getCommitTs() + 1);
      namedLocks.put(primaryKey, primary.withCachedRow(row));
    }
    commitLocks(namedLocks.values(), commitTs);
    if (!request.getIncludesAllKeys()) {
      outcomes.pinCommit(primaryKey, startTs, commitTs);
    }
    return TransactionStatuses.createCommitted(commitTs);
  }

  /**
   * Returns whether a transaction may have started and committed while this commit was in transit.
   * The client may have reported an unknown outcome and written the key again, and that later write
   * must remain.
   */
  private boolean isOvertaken(Key key, VersionStore.LatestRow row, long requestedTs) {
    return requestedTs < timestamps.getGcTs()
        || (row.getCommitTs() > requestedTs && versions.hasWriterStartedAfter(key, requestedTs));
  }

  public TransactionStatus rollBackTransaction(RollbackRequest request, ProtocolVersion version) {
    Key primaryKey = parsePrimaryKey(request.getPrimaryKey(), request.getStartTs(), version);
    return locks.findLock(primaryKey, request.getStartTs()) == null
        ? findOutcomeOrRollBack(primaryKey, request.getStartTs())
        : recordRollback(primaryKey, request.getStartTs());
  }

  public TransactionStatus checkTransaction(
      CheckTransactionRequest request, ProtocolVersion version) {
    AccessChecker.checkTimestamp("current_ts", request.getCurrentTs());
    Key primaryKey = parsePrimaryKey(request.getPrimaryKey(), request.getStartTs(), version);
    long startTs = request.getStartTs();
    Lock primary = locks.findLock(primaryKey, startTs);
    if (primary == null) {
      TransactionStatus outcome = outcomes.findOutcome(primaryKey, startTs);
      if (outcome != null) {
        return outcome;
      }
      // The caller's lock would have kept a commit pinned, so there was none, however old it is.
      boolean mayStillPrewrite =
          request.getCurrentTs() <= request.getLockExpiryTs() && startTs >= timestamps.getGcTs();
      return mayStillPrewrite ? TransactionStatuses.ABSENT : recordRollback(primaryKey, startTs);
    }
    if (primary.expiryTs() < request.getCurrentTs()) {
      return recordRollback(primaryKey, startTs);
    }
    if (request.getPush()) {
      primary = primary.raiseMinCommitTs(request.getCurrentTs() + 1);
      locks.putLock(primary);
    }
    return TransactionStatuses.createPending(primary.minCommitTs());
  }

  /** Returns the locks that {@link #resolveLocks} would change. */
  public Collection<Lock> listTargetLocks(ResolveLocksRequest request) {
    return request.getKeysCount() == 0
        ? locks.listTransactionLocks(request.getStartTs())
        : findNamedLocks(request.getKeysList(), request.getStartTs()).values();
  }

  public void resolveLocks(ResolveLocksRequest request) {
    TransactionStatus status = request.getStatus();
    if (status.getState() == TransactionStatus.State.PENDING && request.getKeysCount() == 0) {
      locks.pushTransaction(request.getStartTs(), status.getMinCommitTs());
      return;
    }
    Collection<Lock> targets = listTargetLocks(request);
    switch (status.getState()) {
      case COMMITTED -> {
        // A watermark may already have promised that nothing commits this low.
        long minCommitTs = findLargestMinCommitTs(targets);
        if (status.getCommitTs() < minCommitTs) {
          throw new InvalidInputException(
              "commit_ts %d is below min_commit_ts %d"
                  .formatted(status.getCommitTs(), minCommitTs));
        }
        commitLocks(targets, status.getCommitTs());
      }
      case ROLLED_BACK -> targets.forEach(locks::removeLock);
      case PENDING ->
          targets.forEach(lock -> locks.putLock(lock.raiseMinCommitTs(status.getMinCommitTs())));
      case ABSENT -> {}
      case UNRECOGNIZED ->
          throw new InvalidInputException("unknown transaction state " + status.getStateValue());
    }
  }

  public TransactionStatus extendExpiry(
      TransactionHeartbeatRequest request, ProtocolVersion version) {
    Key primaryKey = parsePrimaryKey(request.getPrimaryKey(), request.getStartTs(), version);
    Lock primary = locks.findLock(primaryKey, request.getStartTs());
    if (primary == null) {
      TransactionStatus outcome = outcomes.findOutcome(primaryKey, request.getStartTs());
      return outcome == null ? TransactionStatuses.ABSENT : outcome;
    }
    locks.putLock(primary.raiseExpiryTs(request.getExpiryTs()));
    return TransactionStatuses.createPending(primary.minCommitTs());
  }

  public void forgetTransaction(ForgetTransactionRequest request) {
    outcomes.unpinCommit(access.parseHeldKey(request.getPrimaryKey()), request.getStartTs());
  }

  /** Refuses {@code request} if its primary key has left the group since the admission. */
  public void checkRoute(RecordDependencyRequest request) {
    if (!request.getPrimaryKey().isEmpty()) {
      var _ = access.parseHeldKey(request.getPrimaryKey());
    }
  }

  /** Refuses a key that the transaction's locks in this group show not to be its primary. */
  private Key parsePrimaryKey(ByteString bytes, long startTs, ProtocolVersion version) {
    Key key = access.parseHeldKey(bytes);
    Key actualKey =
        version.isAtLeast(ProtocolVersion.V3) ? locks.findOtherPrimaryKey(key, startTs) : null;
    if (actualKey != null) {
      throw new InvalidInputException(
          "key '%s' is not the primary key of the transaction with start_ts=%d; its primary key is '%s'"
              .formatted(key, startTs, actualKey));
    }
    return key;
  }

  private TransactionStatus findOutcomeOrRollBack(Key primaryKey, long startTs) {
    TransactionStatus outcome = outcomes.findOutcome(primaryKey, startTs);
    if (outcome != null) {
      return outcome;
    }
    // Without the history since startTs, a missing commit record does not prove a rollback.
    access.checkReadable(primaryKey, startTs);
    return recordRollback(primaryKey, startTs);
  }

  private TransactionStatus recordRollback(Key primaryKey, long startTs) {
    AccessChecker.checkTimestamp("start_ts", startTs);
    outcomes.recordRollback(primaryKey, startTs);
    locks.listTransactionLocks(startTs).forEach(locks::removeLock);
    return TransactionStatuses.ROLLED_BACK;
  }

  /** Returns the transaction's locks on {@code keys}. A key without one is already resolved. */
  private Map<Key, Lock> findNamedLocks(List<ByteString> keys, long startTs) {
    Map<Key, Lock> namedLocks = LinkedHashMap.newLinkedHashMap(keys.size() + 1);
    for (ByteString key : keys) {
      Lock lock = locks.findLock(access.parseHeldKey(key), startTs);
      if (lock != null) {
        namedLocks.put(lock.key(), lock);
      }
    }
    return namedLocks;
  }

  private void commitLocks(Collection<Lock> targets, long commitTs) {
    for (Lock lock : targets) {
      locks.removeLock(lock);
      if (lock.hasWrite()) {
        commitSink.commitWrite(lock, commitTs);
      }
    }
  }

  /** Omits locks without a write, which a delayed prewrite can take again after the commit. */
  private static long findLargestMinCommitTs(Collection<Lock> targets) {
    long largest = 0;
    for (Lock lock : targets) {
      if (lock.hasWrite()) {
        largest = Math.max(largest, lock.minCommitTs());
      }
    }
    return largest;
  }
}

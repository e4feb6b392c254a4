package io.tidemark.engine.transaction;

import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.Limits;
import io.tidemark.api.ProtocolVersion;
import io.tidemark.api.proto.KvError;
import io.tidemark.api.proto.LockInfo;
import io.tidemark.api.proto.Mutation;
import io.tidemark.api.proto.PrewriteRequest;
import io.tidemark.api.proto.TransactionStatus;
import io.tidemark.engine.error.OperationFailedException;
import io.tidemark.engine.mvcc.GroupTimestamps;
import io.tidemark.engine.mvcc.Version;
import io.tidemark.engine.mvcc.VersionStore;
import io.tidemark.engine.region.AccessChecker;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The first phase of a commit: checks for conflicts and takes locks, on all keys or on none. */
public final class Prewriter {
  /** Fits the largest transaction. It is not configurable, since all replicas must agree on it. */
  private static final long MAX_LOCK_BYTES = 2 * Limits.MAX_TRANSACTION_BYTES;

  // Cached rows differ between replicas, so they cannot count toward MAX_LOCK_BYTES.
  private static final int MAX_CACHED_ROW_COUNT = 8192;
  private static final int MAX_CACHED_ROW_BYTES = 1024;

  private final AccessChecker access;
  private final GroupTimestamps timestamps;
  private final VersionStore versions;
  private final LockTable locks;
  private final OutcomeStore outcomes;

  public Prewriter(
      AccessChecker access,
      GroupTimestamps timestamps,
      VersionStore versions,
      LockTable locks,
      OutcomeStore outcomes) {
    this.access = access;
    this.timestamps = timestamps;
    this.versions = versions;
    this.locks = locks;
    this.outcomes = outcomes;
  }

  public TransactionStatus prewriteKeys(PrewriteRequest request, ProtocolVersion version) {
    Limits.checkKeySize(request.getPrimaryKey().size());
    Key primaryKey = Key.of(request.getPrimaryKey());
    long startTs = request.getStartTs();
    AccessChecker.checkTimestamp("start_ts", startTs);
    boolean allowsLaterCommit =
        request.getAllowsLaterCommit() && version.isAtLeast(ProtocolVersion.V2);
    long largestMinCommitTs = startTs + 1;
    List<Lock> newLocks = new ArrayList<>(request.getMutationsCount());
    Map<Long, LockInfo> blockingLocks = new TreeMap<>();
    for (Mutation mutation : request.getMutationsList()) {
      Limits.checkValueSize(mutation.getValue().size());
      Key key = access.parseHeldKey(mutation.getKey());
      Lock lock = locks.findLock(key);
      if (lock == null) {
        if (key.equals(primaryKey) && outcomes.isRolledBack(key, startTs)) {
          return TransactionStatuses.ROLLED_BACK;
        }
        lock =
            createLock(
                request,
                primaryKey,
                key,
                mutation.hasValue() ? mutation.getValue() : null,
                allowsLaterCommit);
        newLocks.add(lock);
      } else if (lock.startTs() != startTs) {
        blockingLocks.putIfAbsent(lock.startTs(), lock.toInfo());
      }
      largestMinCommitTs = Math.max(largestMinCommitTs, lock.minCommitTs());
    }
    if (!blockingLocks.isEmpty()) {
      throw OperationFailedException.ofLocks(List.copyOf(blockingLocks.values()));
    }
    checkCapacity(newLocks);
    newLocks.forEach(locks::putLock);
    return TransactionStatuses.createPending(largestMinCommitTs);
  }

  private Lock createLock(
      PrewriteRequest request,
      Key primaryKey,
      Key key,
      @Nullable ByteString value,
      boolean allowsLaterCommit) {
    long startTs = request.getStartTs();
    access.checkReadable(key, startTs);
    access.checkLockable(key, startTs);
    VersionStore.LatestRow row = versions.readLatestRow(key);
    Version latest = row.decodeVersion();
    if (latest != null && latest.commitTs() > startTs) {
      throw new OperationFailedException(
          KvError.Code.WRITE_CONFLICT,
          key,
          "was written at commit_ts=" + latest.commitTs() + ", after start_ts=" + startTs);
    }
    long minCommitTs = Math.max(startTs, timestamps.getClosedTs()) + 1;
    boolean isCacheable =
        locks.getLockCount() + request.getMutationsCount() <= MAX_CACHED_ROW_COUNT
            && row.getByteCount() <= MAX_CACHED_ROW_BYTES;
    return new Lock(
        key,
        primaryKey,
        new GroupId(request.getPrimaryGroup()),
        startTs,
        minCommitTs,
        request.getExpiryTs(),
        allowsLaterCommit,
        value,
        isCacheable ? row : null);
  }

  private void checkCapacity(List<Lock> newLocks) {
    long heapBytes = locks.getHeapBytes();
    for (Lock lock : newLocks) {
      heapBytes += lock.estimateHeapBytes();
      if (heapBytes > MAX_LOCK_BYTES) {
        throw new OperationFailedException(
            locks.measureUsage().chooseRefusalCode(lock.startTs()),
            lock.key(),
            "cannot be locked: the group's locks would exceed " + MAX_LOCK_BYTES + " bytes");
      }
    }
  }
}

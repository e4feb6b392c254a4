package io.tidemark.engine.transaction;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.InvalidInputException;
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
import io.tidemark.engine.mvcc.VersionStore;
import io.tidemark.engine.proto.LockMode;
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

  /** A request, with the options that the protocol version of its entry supports. */
  private record Prewrite(
      PrewriteRequest request, Key primaryKey, boolean allowsLaterCommit, boolean isBlind) {
    LockMode chooseMode(Key key, int index) {
      if (index >= request.getMutationsCount()) {
        if (key.equals(primaryKey)) {
          throw new InvalidInputException(
              "lock_only_keys has the primary key '%s', which must be written".formatted(key));
        }
        return LockMode.LOCK_ONLY;
      }
      return isBlind && key.equals(primaryKey) ? LockMode.SHARED : LockMode.EXCLUSIVE;
    }
  }

  public TransactionStatus prewriteKeys(PrewriteRequest request, ProtocolVersion version) {
    Limits.checkKeySize(request.getPrimaryKey().size());
    Key primaryKey = Key.of(request.getPrimaryKey());
    long startTs = request.getStartTs();
    AccessChecker.checkTimestamp("start_ts", startTs);
    boolean allowsLaterCommit =
        request.getAllowsLaterCommit() && version.isAtLeast(ProtocolVersion.V2);
    boolean isVersion4 = version.isAtLeast(ProtocolVersion.V4);
    var prewrite =
        new Prewrite(
            request,
            primaryKey,
            allowsLaterCommit,
            request.getIsBlind() && allowsLaterCommit && isVersion4);
    int lockOnlyCount = isVersion4 ? request.getLockOnlyKeysCount() : 0;
    long largestMinCommitTs = startTs + 1;
    List<Lock> newLocks = new ArrayList<>(request.getMutationsCount());
    Map<Long, LockInfo> blockingLocks = new TreeMap<>();
    for (int index = 0; index < request.getMutationsCount() + lockOnlyCount; index++) {
      Mutation mutation = getMutation(request, index);
      Limits.checkValueSize(mutation.getValue().size());
      Key key = access.parseHeldKey(mutation.getKey());
      LockMode mode = prewrite.chooseMode(key, index);
      Lock lock = locks.findLock(key, startTs);
      if (lock == null) {
        List<Lock> conflicts = locks.findConflictingLocks(key, mode == LockMode.SHARED);
        if (!conflicts.isEmpty()) {
          checkCanWait(key, startTs, mode, conflicts);
          conflicts.forEach(other -> blockingLocks.putIfAbsent(other.startTs(), other.toInfo()));
          continue;
        }
        if (key.equals(primaryKey) && outcomes.isRolledBack(key, startTs)) {
          return TransactionStatuses.ROLLED_BACK;
        }
        lock = createLock(prewrite, key, mutation.hasValue() ? mutation.getValue() : null, mode);
        newLocks.add(lock);
      }
      largestMinCommitTs = Math.max(largestMinCommitTs, lock.minCommitTs());
    }
    if (!blockingLocks.isEmpty()) {
      throw OperationFailedException.ofLocks(List.copyOf(blockingLocks.values()));
    }
    checkCapacity(newLocks);
    newLocks.forEach(this::addLock);
    TransactionStatus status = TransactionStatuses.createPending(largestMinCommitTs);
    return lockOnlyCount == 0 ? status : status.toBuilder().setSupportsLockOnlyKeys(true).build();
  }

  /**
   * A client waits for younger locks, but new shared ones could keep arriving forever. After a
   * conflict, it waits in the key's queue instead, which holds them back.
   */
  private static void checkCanWait(Key key, long startTs, LockMode mode, List<Lock> conflicts) {
    if (mode != LockMode.SHARED
        && conflicts.stream().anyMatch(lock -> lock.isShared() && lock.startTs() > startTs)) {
      throw new OperationFailedException(
          KvError.Code.WRITE_CONFLICT, key, "has a shared lock from after start_ts=" + startTs);
    }
  }

  /** The lock-only keys follow the mutations. */
  private static Mutation getMutation(PrewriteRequest request, int index) {
    return index < request.getMutationsCount()
        ? request.getMutations(index)
        : Mutation.newBuilder()
            .setKey(request.getLockOnlyKeys(index - request.getMutationsCount()))
            .build();
  }

  private Lock createLock(Prewrite prewrite, Key key, @Nullable ByteString value, LockMode mode) {
    PrewriteRequest request = prewrite.request();
    long startTs = request.getStartTs();
    access.checkLockable(key, startTs);
    access.checkReadable(key, startTs);
    VersionStore.LatestRow row = versions.readLatestRow(key);
    long latestTs = row.getCommitTs();
    if (latestTs > startTs && !canOverwrite(prewrite, key, mode)) {
      throw new OperationFailedException(
          KvError.Code.WRITE_CONFLICT,
          key,
          "was written at commit_ts=" + latestTs + ", after start_ts=" + startTs);
    }
    long minCommitTs = Longs.max(startTs, latestTs, timestamps.getClosedTs()) + 1;
    boolean isCacheable =
        locks.getLockCount() + request.getMutationsCount() <= MAX_CACHED_ROW_COUNT
            && row.getByteCount() <= MAX_CACHED_ROW_BYTES;
    return new Lock(
        key,
        prewrite.primaryKey(),
        new GroupId(request.getPrimaryGroup()),
        startTs,
        minCommitTs,
        request.getExpiryTs(),
        prewrite.allowsLaterCommit(),
        mode,
        value,
        isCacheable ? row : null);
  }

  /** A prewrite that arrives after its own transaction's commit must not lock the key again. */
  private boolean canOverwrite(Prewrite prewrite, Key key, LockMode mode) {
    return prewrite.isBlind()
        && mode != LockMode.LOCK_ONLY
        && versions
            .findCommitTs(key, prewrite.request().getStartTs(), timestamps.getGcTs())
            .isEmpty();
  }

  /** The commit of one shared lock outdates the cached row of every other. */
  private void addLock(Lock lock) {
    List<Lock> sharedLocks = lock.isShared() ? locks.findLocks(lock.key()) : List.of();
    if (sharedLocks.isEmpty()) {
      locks.putLock(lock);
    } else {
      // Only a lock that found the key unlocked has a cached row.
      locks.putLock(sharedLocks.getFirst().withCachedRow(null));
      locks.putLock(lock.withCachedRow(null));
    }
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

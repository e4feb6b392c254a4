package io.tidemark.client;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.grpc.Deadline;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.Timestamps;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.CommitRequest;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.LogPosition;
import io.tidemark.api.proto.Mutation;
import io.tidemark.api.proto.PrewriteRequest;
import io.tidemark.api.proto.ResolveLocksRequest;
import io.tidemark.api.proto.TransactionStatus;
import io.tidemark.protocol.LateCommits;
import io.tidemark.protocol.StatusChecksums;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The commit protocol of one transaction: {@link #prewriteKeys}, then {@link #commitKeys} or {@link
 * #rollBackKeys}. The commit record of the primary key decides the outcome. Every lock stores that
 * key, so it is the first of the shortest keys. A reserved key is the primary of a small
 * transaction, because the primary is unlocked first. A blind transaction prefers a contended key,
 * whose lock it then shares.
 *
 * <p>The primary chooses the commit timestamp, at or above the requested one, so a commit takes one
 * request however often it is pushed. The other keys use the timestamp that the primary returns.
 */
final class TwoPhaseCommit {
  /** A larger transaction commits its primary alone, which keeps the deciding request small. */
  private static final int MAX_KEYS_IN_COMMIT = 128;

  /** This takes 0.4 s at 5 Mbit/s. A smaller transaction saves the additional round. */
  private static final int MIN_BYTES_TO_LOCK_PRIMARY_FIRST = 256 << 10;

  private final ClientContext context;
  private final long startTs;
  private final WriteSet writes;
  private final Key primaryKey;
  private final boolean isBlind;
  private final LockLease lease;
  private final AttemptPriority priority;

  /**
   * The secondary keys that every commit request so far has named. The set only shrinks, because
   * the request that took effect can be an earlier one whose response was lost.
   */
  private final Set<Key> colocatedKeys = new HashSet<>();

  /** The largest min_commit_ts that a prewrite returned. The primary knows only its own. */
  private long minCommitTs;

  /** The entries that locked the secondary keys, other than the one that locked the primary. */
  private List<LogPosition> prewritePositions = List.of();

  /** The cluster's time when the prewrites of {@link #prewritePositions} began and ended. */
  private long prewriteStartTs;

  private long prewriteEndTs;

  private boolean hasFailedRenewal;
  private boolean isCommitted;
  private boolean isCommitRolledBack;

  TwoPhaseCommit(
      ClientContext context,
      long startTs,
      Stopwatch age,
      WriteSet writes,
      Key primaryKey,
      boolean isBlind,
      AttemptPriority priority) {
    this.context = context;
    this.startTs = startTs;
    this.writes = writes;
    this.isBlind = isBlind;
    this.priority = priority;
    this.primaryKey = primaryKey;
    this.lease = new LockLease(context, startTs, age, primaryKey);
    if (writes.getKeys().size() <= MAX_KEYS_IN_COMMIT) {
      colocatedKeys.addAll(getSecondaryKeys());
    }
  }

  /** Returns the primary of a transaction that shares no contended key. */
  static Key choosePrimaryKey(WriteSet writes, AttemptPriority priority) {
    Key reservedKey = priority.reservedKey();
    return reservedKey != null
            && writes.findWrite(reservedKey) != null
            && writes.getKeys().size() <= MAX_KEYS_IN_COMMIT
        ? reservedKey
        : Collections.min(writes.getWrittenKeys(), Comparator.comparingInt(Key::size));
  }

  /** Locks every key, or rolls back and throws. */
  void prewriteKeys() {
    lease.startRenewal();
    try {
      // Heartbeats renew only the primary lock, so it must not wait for the others, nor share a
      // slow link with them.
      var keys = ImmutableList.<Key>builder().add(primaryKey).addAll(getSecondaryKeys()).build();
      if (writes.getByteCount() >= MIN_BYTES_TO_LOCK_PRIMARY_FIRST) {
        lockKeys(keys.subList(0, 1), priority);
        keys = keys.subList(1, keys.size());
      }
      lockKeys(keys, priority);
    } catch (RuntimeException e) {
      rollBackKeys();
      throw e;
    }
  }

  private void lockKeys(List<Key> keys, AttemptPriority prewritePriority) {
    long requestTs = context.timestamps().estimateCurrentTs();
    Deadline deadline = context.createOperationDeadline();
    GroupId primaryGroup = context.routes().findGroup(primaryKey, deadline);
    var request =
        KeyedRequest.createBatched(
            batch -> buildPrewrite(batch, primaryGroup, prewritePriority),
            writes::getSerializedSize);
    LockHandler lockHandler = createLockHandler(prewritePriority);
    List<LogPosition> positions = new ArrayList<>();
    for (KvDispatcher.Reply reply :
        context.dispatcher().executeRequest(request, keys, lockHandler, deadline)) {
      TransactionStatus status = reply.result().getStatus();
      if (status.getState() != TransactionStatus.State.PENDING) {
        throw createExpiryException();
      }
      if (!status.getSupportsLockOnlyKeys() && reply.keys().stream().anyMatch(writes::isLockOnly)) {
        throw new TidemarkException(
            "the cluster cannot lock a key without writing it until all of its servers run release 0.7.0 or later");
      }
      minCommitTs = Math.max(minCommitTs, status.getMinCommitTs());
      if (reply.result().hasPosition() && !reply.keys().contains(primaryKey)) {
        positions.add(reply.result().getPosition());
      }
    }
    prewritePositions = positions;
    prewriteStartTs = requestTs;
    prewriteEndTs = context.timestamps().estimateCurrentTs();
  }

  /** A lock shows contention even if it has ended by the time of its check, without a conflict. */
  private LockHandler createLockHandler(AttemptPriority prewritePriority) {
    LockHandler handler = context.lockResolver().createWriteHandler(startTs, prewritePriority);
    return (group, locks, deadline) -> {
      if (isBlind) {
        locks.forEach(lock -> context.contendedKeys().recordConflict(Key.of(lock.getKey())));
      }
      handler.handleLocks(group, locks, deadline);
    };
  }

  /**
   * Repeats old prewrites, so that the commit is not {@linkplain LateCommits late}. That changes no
   * lock, and takes a lost one again. It names no reservation, which another writer's could refuse.
   */
  private void renewOldPrewrites() {
    if (!prewritePositions.isEmpty()
        && context.timestamps().estimateCurrentTs()
            > Timestamps.plus(prewriteEndTs, LateCommits.PREWRITE_RENEWAL_AGE)) {
      try {
        lockKeys(List.copyOf(getSecondaryKeys()), AttemptPriority.NONE);
      } catch (TidemarkException _) {
        // The commit names the old prewrites, and the primary's leader decides whether they hold.
        hasFailedRenewal = true;
      }
    }
  }

  /** Commits the primary, and then the other keys in the background. */
  CommitResult commitKeys() {
    renewOldPrewrites();
    Deadline deadline = context.createOperationDeadline();
    long commitTs;
    try {
      commitTs = fetchCommitTs(deadline);
    } catch (TidemarkException e) {
      return abortTransaction(e);
    }
    TransactionStatus status;
    try {
      status = commitPrimary(commitTs, deadline);
    } catch (TidemarkException e) {
      // A request may still land, so the locks must stay until the primary decides.
      lease.stopRenewal();
      return new CommitResult.Unknown(new TransactionId(startTs, primaryKey), commitTs, e);
    }
    if (status.getState() == TransactionStatus.State.COMMITTED) {
      isCommitted = true;
      lease.stopRenewal();
      if (!includesAllKeys()) {
        commitSecondaries(status);
      }
      return new CommitResult.Committed(status.getCommitTs());
    }
    isCommitRolledBack = true;
    return abortTransaction(createExpiryException());
  }

  /** Removes the locks in the background. No commit request may be able to take effect. */
  void rollBackKeys() {
    lease.stopRenewal();
    var status =
        StatusChecksums.addChecksum(
            startTs,
            TransactionStatus.newBuilder().setState(TransactionStatus.State.ROLLED_BACK).build());
    context.background().startTask(() -> resolveKeys(writes.getKeys(), status));
  }

  boolean isCommitRolledBack() {
    return isCommitRolledBack;
  }

  boolean hasCommittedPrimary(Key key) {
    return isCommitted && primaryKey.equals(key);
  }

  /**
   * Lets the next writer of a hot key fetch its start timestamp while this one commits. Its request
   * reaches placement a round trip after the request for the commit timestamp. If it overtakes that
   * request nevertheless, its prewrite conflicts.
   */
  void passHotKey() {
    if (priority.isUrgent() && primaryKey.equals(priority.reservedKey())) {
      context
          .background()
          .startTask(
              () ->
                  context
                      .reservations()
                      .releaseKey(primaryKey, priority.reservationId(), /* isCommitting= */ true));
    }
  }

  private long fetchCommitTs(Deadline deadline) {
    long commitTs = context.timestamps().fetchTimestamp(deadline, priority.isUrgent());
    if (commitTs < minCommitTs) {
      throw new UnavailableException(
          "placement issued timestamp %d, below min_commit_ts=%d".formatted(commitTs, minCommitTs));
    }
    return commitTs;
  }

  private CommitResult abortTransaction(TidemarkException cause) {
    rollBackKeys();
    return new CommitResult.Aborted(cause);
  }

  private KvOperation.Builder buildPrewrite(
      List<Key> keys, GroupId primaryGroup, AttemptPriority prewritePriority) {
    var request =
        PrewriteRequest.newBuilder()
            .setStartTs(startTs)
            .setPrimaryKey(primaryKey.toByteString())
            .setPrimaryGroup(primaryGroup.value())
            .setExpiryTs(lease.computeExpiryTs())
            .setAllowsLaterCommit(true)
            .setIsBlind(isBlind);
    for (Key key : keys) {
      Mutation mutation = writes.findWrite(key);
      if (mutation == null) {
        request.addLockOnlyKeys(key.toByteString());
      } else {
        request.addMutations(mutation);
      }
    }
    return prewritePriority.createOperation().setNamesPosition(true).setPrewrite(request);
  }

  /** Returns a status that is COMMITTED or ROLLED_BACK. */
  private TransactionStatus commitPrimary(long commitTs, Deadline deadline) {
    TransactionStatus status =
        context
            .dispatcher()
            .executeAtKey(primaryKey, () -> buildCommit(commitTs, deadline), deadline)
            .getStatus();
    return switch (status.getState()) {
      case COMMITTED, ROLLED_BACK -> status;
      case PENDING, ABSENT, UNRECOGNIZED ->
          throw new TidemarkException("commit was answered with state=" + status.getState());
    };
  }

  private KvOperation.Builder buildCommit(long commitTs, Deadline deadline) {
    GroupId primaryGroup = context.routes().findGroup(primaryKey, deadline);
    colocatedKeys.removeIf(key -> !context.routes().findGroup(key, deadline).equals(primaryGroup));
    return priority
        .createOperation()
        .setCommit(
            CommitRequest.newBuilder()
                .setStartTs(startTs)
                .setPrimaryKey(primaryKey.toByteString())
                .setCommitTs(commitTs)
                .addAllSecondaryKeys(Iterables.transform(colocatedKeys, Key::toByteString))
                .addAllDependencies(prewritePositions)
                .setPrewriteTs(prewritePositions.isEmpty() ? 0 : prewriteStartTs)
                .setHasFailedRenewal(hasFailedRenewal)
                .setIncludesAllKeys(includesAllKeys()));
  }

  private boolean includesAllKeys() {
    return colocatedKeys.size() == writes.getKeys().size() - 1;
  }

  private void commitSecondaries(TransactionStatus status) {
    var cleanup =
        new CommitCleanup(
            context,
            startTs,
            primaryKey,
            createResolveRequest(status),
            Sets.difference(getSecondaryKeys(), colocatedKeys));
    if (writes.getKeys().size() <= MAX_KEYS_IN_COMMIT) {
      context.background().startTaskUnless(cleanup.startFirstAttempts(), cleanup::finishCleanup);
    } else {
      context.background().startTask(cleanup::finishCleanup);
    }
  }

  private void resolveKeys(Set<Key> keys, TransactionStatus status) {
    context
        .dispatcher()
        .executeRequest(
            createResolveRequest(status),
            keys,
            LockHandler.NONE,
            context.createOperationDeadline());
  }

  private KeyedRequest createResolveRequest(TransactionStatus status) {
    return KeyedRequest.createBatched(batch -> buildResolve(batch, status), Key::size);
  }

  private KvOperation.Builder buildResolve(List<Key> keys, TransactionStatus status) {
    // A rollback unlocks the hot key. After a commit, no waiter depends on the other keys.
    return KvOperation.newBuilder()
        .setIsUrgent(priority.isUrgent() && !isCommitted)
        .setNamesPosition(true)
        .setResolveLocks(
            ResolveLocksRequest.newBuilder()
                .setStartTs(startTs)
                .setStatus(status)
                .addAllKeys(Lists.transform(keys, Key::toByteString)));
  }

  private Set<Key> getSecondaryKeys() {
    return Sets.difference(writes.getKeys(), Set.of(primaryKey));
  }

  private TransactionConflictException createExpiryException() {
    return new TransactionConflictException(
        "the transaction with start_ts=%d was rolled back because its locks expired or may have been lost%s"
            .formatted(
                startTs, isBlind ? ", or because a later transaction wrote its primary key" : ""));
  }
}

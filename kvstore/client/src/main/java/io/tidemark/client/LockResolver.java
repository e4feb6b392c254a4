package io.tidemark.client;

import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.grpc.Deadline;
import io.tidemark.api.GroupId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.CheckTransactionRequest;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.LockInfo;
import io.tidemark.api.proto.ResolveLocksRequest;
import io.tidemark.api.proto.RollbackRequest;
import io.tidemark.api.proto.TransactionStatus;
import io.tidemark.client.routing.RouteCache;
import io.tidemark.runtime.concurrent.Deadlines;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/**
 * Resolves other transactions' locks by asking their primaries: a committed transaction is
 * finished, an expired one is rolled back, and a live one is pushed or left alone. Thread-safe.
 */
public final class LockResolver {
  private enum Mode {
    /** Raises the min_commit_ts of a live transaction. */
    PUSH,
    /** Leaves a live transaction unchanged. */
    CHECK
  }

  /** {@code isUrgent} is set if the waiters for a hot key wait for the blocked operation. */
  private record Request(GroupId group, long currentTs, Mode mode, boolean isUrgent) {}

  private final KvDispatcher dispatcher;
  private final TimestampClient timestamps;
  private final RouteCache routes;

  LockResolver(KvDispatcher dispatcher, TimestampClient timestamps, RouteCache routes) {
    this.dispatcher = dispatcher;
    this.timestamps = timestamps;
    this.routes = routes;
  }

  /**
   * Tries to make {@code locks} stop blocking reads and watermarks at {@code currentTs}, without
   * aborting a live transaction. The transactions are handled concurrently, so an unreachable
   * primary delays no other.
   *
   * @param locks one lock per transaction; it stands for all its locks in {@code group}
   * @param currentTs a timestamp that placement has issued
   * @return the locks that may still block: their primary is absent or did not answer in time
   */
  @CanIgnoreReturnValue
  public List<LockInfo> pushLocks(
      GroupId group, List<LockInfo> locks, long currentTs, Duration timeout) {
    var request = new Request(group, currentTs, Mode.PUSH, /* isUrgent= */ false);
    return resolveLocks(request, locks, Deadlines.createDeadline(timeout));
  }

  /**
   * Asks the primary of {@code lock} whether {@code resolution} is correct. If that states
   * ROLLED_BACK, it rolls back an undecided transaction.
   *
   * @return false if {@code resolution} is an outdated push, which must be skipped
   * @throws InvalidInputException if the primary's status contradicts {@code resolution}
   */
  public boolean confirmResolution(
      LockInfo lock, ResolveLocksRequest resolution, Deadline deadline) {
    TransactionStatus stated = resolution.getStatus();
    TransactionStatus actual = fetchStatus(lock, stated, deadline);
    if (stated.getState() == TransactionStatus.State.PENDING
        && actual.getState() == TransactionStatus.State.ABSENT) {
      return false; // A client's own rollback removes the primary lock without a record.
    }
    if (!isImpliedBy(stated, actual)) {
      throw new InvalidInputException(
          "the transaction with start_ts=%d has %s, but the request states %s"
              .formatted(lock.getStartTs(), describeStatus(actual), describeStatus(stated)));
    }
    return true;
  }

  private TransactionStatus fetchStatus(
      LockInfo lock, TransactionStatus stated, Deadline deadline) {
    // Nothing has expired at start_ts. Unlike a rollback, a check also answers below gc_ts.
    var request =
        new Request(
            new GroupId(lock.getPrimaryGroup()),
            lock.getStartTs(),
            Mode.CHECK,
            /* isUrgent= */ false);
    TransactionStatus actual = checkTransaction(request, lock, deadline);
    if (stated.getState() == TransactionStatus.State.ROLLED_BACK && !isDecided(actual)) {
      actual = rollBackTransaction(lock, deadline);
    }
    return actual;
  }

  /** Aborts the transaction of {@code lock} unless it has committed, and returns its outcome. */
  public TransactionStatus rollBackTransaction(LockInfo lock, Deadline deadline) {
    var rollback =
        RollbackRequest.newBuilder()
            .setStartTs(lock.getStartTs())
            .setPrimaryKey(lock.getPrimaryKey());
    return callPrimary(lock, () -> KvOperation.newBuilder().setRollback(rollback), deadline);
  }

  /**
   * A read pushes only past its own {@code readTs}, not past the current time. It can then reject a
   * commit only if it started after the commit timestamp was issued and still overtakes the commit,
   * so frequent reads do not starve a writer.
   */
  LockHandler createReadHandler(long readTs, AttemptPriority priority) {
    return (group, locks, deadline) -> {
      var request = new Request(group, readTs, Mode.PUSH, priority.isUrgent());
      List<LockInfo> remainingLocks = resolveLocks(request, locks, deadline);
      if (!remainingLocks.isEmpty()) {
        removeFinishedLocks(group, remainingLocks, priority, deadline);
      }
    };
  }

  /** Wait-die: a transaction waits only for younger ones, so waits cannot form a cycle. */
  LockHandler createWriteHandler(long startTs, AttemptPriority priority) {
    return (group, locks, deadline) -> {
      for (LockInfo lock : removeFinishedLocks(group, locks, priority, deadline)) {
        if (lock.getStartTs() < startTs) {
          throw new TransactionConflictException(
              "key '%s' is locked by the transaction with start_ts=%d"
                  .formatted(Key.of(lock.getKey()), lock.getStartTs()),
              Key.of(lock.getKey()));
        }
      }
    };
  }

  @CanIgnoreReturnValue
  private List<LockInfo> removeFinishedLocks(
      GroupId group, List<LockInfo> locks, AttemptPriority priority, Deadline deadline) {
    if (deadline.isExpired()) {
      return locks; // The error must name the lock instead of placement.
    }
    long currentTs = timestamps.fetchTimestamp(deadline, priority.isUrgent());
    return resolveLocks(
        new Request(group, currentTs, Mode.CHECK, priority.isUrgent()), locks, deadline);
  }

  private List<LockInfo> resolveLocks(Request request, List<LockInfo> locks, Deadline deadline) {
    Map<LockInfo, Future<Boolean>> results =
        Maps.toMap(
            locks,
            lock ->
                CompletableFuture.supplyAsync(
                    () -> tryResolveLock(request, lock, deadline), Thread::startVirtualThread));
    return results.entrySet().stream()
        .filter(entry -> !Deadlines.awaitResult(entry.getValue(), deadline).orElse(false))
        .map(Map.Entry::getKey)
        .toList();
  }

  private boolean tryResolveLock(Request request, LockInfo lock, Deadline deadline) {
    try {
      TransactionStatus status = checkTransaction(request, lock, deadline);
      boolean isResolvable =
          switch (status.getState()) {
            case COMMITTED, ROLLED_BACK -> true;
            case PENDING -> request.mode() == Mode.PUSH;
            case ABSENT, UNRECOGNIZED -> false;
          };
      if (isResolvable) {
        applyStatus(request, lock.getStartTs(), status, deadline);
      }
      return isResolvable;
    } catch (UnavailableException _) {
      return false;
    }
  }

  private TransactionStatus checkTransaction(Request request, LockInfo lock, Deadline deadline) {
    var check =
        CheckTransactionRequest.newBuilder()
            .setStartTs(lock.getStartTs())
            .setPrimaryKey(lock.getPrimaryKey())
            .setCurrentTs(request.currentTs())
            .setLockExpiryTs(lock.getExpiryTs())
            .setPush(request.mode() == Mode.PUSH);
    return callPrimary(
        lock,
        () -> KvOperation.newBuilder().setIsUrgent(request.isUrgent()).setCheckTransaction(check),
        deadline);
  }

  private TransactionStatus callPrimary(
      LockInfo lock, Supplier<KvOperation.Builder> factory, Deadline deadline) {
    var hintedGroup = new GroupId(lock.getPrimaryGroup());
    GroupId group =
        routes.containsGroup(hintedGroup)
            ? hintedGroup
            : routes.findGroup(Key.of(lock.getPrimaryKey()), deadline);
    return dispatcher
        .executeAtGroup(group, Key.of(lock.getPrimaryKey()), factory, deadline)
        .getStatus();
  }

  private void applyStatus(
      Request request, long startTs, TransactionStatus status, Deadline deadline) {
    var resolution = ResolveLocksRequest.newBuilder().setStartTs(startTs).setStatus(status);
    dispatcher.executeAtGroup(
        request.group(),
        /* key= */ null,
        () -> KvOperation.newBuilder().setIsUrgent(request.isUrgent()).setResolveLocks(resolution),
        deadline);
  }

  private static boolean isDecided(TransactionStatus status) {
    return status.getState() == TransactionStatus.State.COMMITTED
        || status.getState() == TransactionStatus.State.ROLLED_BACK;
  }

  private static boolean isImpliedBy(TransactionStatus stated, TransactionStatus actual) {
    if (stated.getState() == TransactionStatus.State.PENDING) {
      return actual.getState() == TransactionStatus.State.ROLLED_BACK
          || stated.getMinCommitTs() <= Math.max(actual.getMinCommitTs(), actual.getCommitTs());
    }
    return stated.getState() == actual.getState() && stated.getCommitTs() == actual.getCommitTs();
  }

  private static String describeStatus(TransactionStatus status) {
    return "state=%s min_commit_ts=%d commit_ts=%d"
        .formatted(status.getState(), status.getMinCommitTs(), status.getCommitTs());
  }
}

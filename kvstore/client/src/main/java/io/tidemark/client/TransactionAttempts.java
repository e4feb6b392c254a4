package io.tidemark.client;

import com.google.errorprone.annotations.CheckReturnValue;
import io.grpc.Deadline;
import io.tidemark.api.Key;
import io.tidemark.runtime.concurrent.RetryLoop;
import io.tidemark.runtime.concurrent.RetryPolicy;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The retry loop of one transaction, for callers that need the result of every attempt. Others use
 * {@link TidemarkClient#runTransaction}. Not thread-safe.
 *
 * <p>After a conflict, the next attempt waits until all older transactions that write that key have
 * run. It holds no lock and no timestamp meanwhile. It also reserves each other key that has caused
 * two of its conflicts.
 *
 * {@snippet :
 * try (TransactionAttempts attempts = client.startAttempts()) {
 *   CommitResult result;
 *   do {
 *     try (Transaction transaction = attempts.beginTransaction()) {
 *       transaction.put(key, value);
 *       result = transaction.commit();
 *     }
 *   } while (attempts.tryAwaitRetry(result));
 * }
 * }
 */
public final class TransactionAttempts implements AutoCloseable {
  /** Each reservation must outlast the wait for the later ones. */
  private static final int MAX_RESERVED_KEYS = 8;

  /** Faster writers of a shared key could overtake every commit of a distant client. */
  private static final int MAX_OVERTAKEN_COMMITS = 2;

  private final ClientContext context;
  private final Deadline deadline;
  private final RetryLoop backoff;

  private final Set<Key> conflictKeys = new HashSet<>();
  private final Set<Key> repeatedConflictKeys = new HashSet<>();

  /** The reservations that are held. They include {@link #reservedKey}, unless that is null. */
  private final List<Key> heldKeys = new ArrayList<>();

  private long reservationId;
  private int rolledBackCommitCount;
  private @Nullable Key reservedKey;
  private @Nullable Transaction lastAttempt;

  TransactionAttempts(ClientContext context) {
    this.context = context;
    deadline = context.createOperationDeadline();
    backoff = RetryPolicy.CLIENT_TRAFFIC.startLoop(deadline);
  }

  /** Starts the next attempt, which sees every transaction committed so far. */
  public Transaction beginTransaction() {
    boolean isUrgent = reservedKey != null && context.reservations().isHot(reservedKey);
    long startTs = context.timestamps().fetchTimestamp(context.createOperationDeadline(), isUrgent);
    if (reservationId == 0) {
      reservationId = startTs;
    }
    lastAttempt =
        new Transaction(
            context,
            startTs,
            new AttemptPriority(reservationId, reservedKey, isUrgent, mayShareLock()));
    return lastAttempt;
  }

  /**
   * Waits until the next attempt is due. Returns false if {@code result} is final, or if {@code
   * client.operation_timeout} has passed since the first attempt.
   */
  @CheckReturnValue
  public boolean tryAwaitRetry(CommitResult result) {
    Optional<Key> conflictKey =
        result instanceof CommitResult.Aborted(TransactionConflictException conflict)
            ? conflict.findKey()
            : Optional.empty();
    conflictKey.ifPresent(this::recordConflict);
    if (lastAttempt != null && lastAttempt.isCommitRolledBack()) {
      rolledBackCommitCount++;
    }
    Key nextKey = conflictKey.map(this::chooseKeyToReserve).orElse(null);
    releaseReservation();
    if (!result.isRetryable() || !backoff.tryAwaitRetry()) {
      return false;
    }
    if (nextKey != null && tryReserveKeys(nextKey)) {
      reservedKey = nextKey;
      return true;
    }
    return !deadline.isExpired();
  }

  /** Lets the next transaction run, if this one still holds a reservation. */
  @Override
  public void close() {
    releaseReservation();
  }

  private boolean mayShareLock() {
    return rolledBackCommitCount < MAX_OVERTAKEN_COMMITS;
  }

  private void recordConflict(Key key) {
    if (!conflictKeys.add(key) && repeatedConflictKeys.size() < MAX_RESERVED_KEYS - 1) {
      repeatedConflictKeys.add(key);
    }
  }

  /** Returns whether {@code nextKey} was granted. The order rules out a cycle of waits. */
  private boolean tryReserveKeys(Key nextKey) {
    Optional<Key> sharedKey =
        Optional.ofNullable(lastAttempt).flatMap(Transaction::chooseSharedKey);
    lastAttempt = null;
    var keys = new TreeSet<>(repeatedConflictKeys);
    keys.add(nextKey);
    for (Key key : keys) {
      boolean isShared = sharedKey.equals(Optional.of(key));
      if (context.reservations().tryReserveKey(key, isShared, reservationId, deadline)) {
        heldKeys.add(key);
      }
    }
    return heldKeys.contains(nextKey);
  }

  /** A chance conflict on another key does not take a transaction out of a hot key's queue. */
  private Key chooseKeyToReserve(Key conflictKey) {
    ReservationClient reservations = context.reservations();
    return reservedKey != null
            && reservations.isHot(reservedKey)
            && !reservations.isHot(conflictKey)
        ? reservedKey
        : conflictKey;
  }

  private void releaseReservation() {
    reservedKey = null;
    for (Key key : heldKeys) {
      // The commit of the reserved key as the primary has passed the reservation on.
      if (lastAttempt == null || !lastAttempt.hasCommittedPrimary(key)) {
        context.reservations().releaseKey(key, reservationId, /* isCommitting= */ false);
      }
    }
    heldKeys.clear();
  }
}

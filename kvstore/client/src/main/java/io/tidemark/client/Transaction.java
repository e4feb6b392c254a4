package io.tidemark.client;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import com.google.errorprone.annotations.CheckReturnValue;
import com.google.protobuf.ByteString;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.Limits;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.Mutation;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An optimistic transaction with snapshot isolation. It reads the state at its start timestamp plus
 * its own writes, which it buffers until it commits. Of two concurrent transactions that write the
 * same key, at most one commits, unless the later one is {@linkplain #markBlind blind}. Not
 * thread-safe.
 *
 * <p>Legal transitions: active to prepared, and active or prepared to finished.
 */
public final class Transaction implements AutoCloseable {
  private enum State {
    ACTIVE,
    PREPARED,
    FINISHED
  }

  private final ClientContext context;
  private final AttemptPriority priority;
  private final boolean isFirstAttempt;
  private Snapshot snapshot;
  private boolean isStartTsFixed;
  private boolean hasExposedSnapshot;
  private boolean hasRead;
  private boolean isBlind;

  /** Null if the attempt is urgent, or if its caller has no retry loop. */
  private final @Nullable TransactionAdmission admission;

  private final Stopwatch age = Stopwatch.createStarted();
  private final WriteSet writes = new WriteSet();
  private State state = State.ACTIVE;

  /** Set once a transaction that has writes is prepared. */
  private @Nullable TwoPhaseCommit protocol;

  Transaction(ClientContext context, long startTs, AttemptPriority priority) {
    this.context = context;
    this.priority = priority;
    this.snapshot = new Snapshot(context, startTs, priority);
    this.isFirstAttempt = priority.reservationId() == startTs;
    this.admission =
        priority.reservationId() == 0 || priority.isUrgent()
            ? null
            : new TransactionAdmission(context, priority.reservationId(), this::renewStartTs);
  }

  public long getStartTs() {
    isStartTsFixed = true;
    return snapshot.getTimestamp();
  }

  /** Returns the state at the start timestamp, for scans. It excludes this transaction's writes. */
  public Snapshot getSnapshot() {
    checkState(!isBlind, "a blind transaction cannot read");
    isStartTsFixed = true;
    hasExposedSnapshot = true;
    return snapshot;
  }

  /** Returns the value of {@code key}, or empty if the key does not exist. */
  public Optional<ByteString> get(Key key) {
    return Optional.ofNullable(getAll(List.of(key)).get(key));
  }

  /** Reads {@code keys} in parallel, and returns a new map of those that exist. */
  public Map<Key, ByteString> getAll(Collection<Key> keys) {
    checkActive();
    List<Key> storedKeys = keys.stream().filter(key -> writes.findWrite(key) == null).toList();
    storedKeys.forEach(key -> Limits.checkKeySize(key.size()));
    hasRead |= !storedKeys.isEmpty();
    Map<Key, ByteString> values = runCall(storedKeys, () -> getSnapshot().getAll(storedKeys));
    for (Key key : keys) {
      Mutation mutation = writes.findWrite(key);
      if (mutation != null && mutation.hasValue()) {
        values.put(key, mutation.getValue());
      }
    }
    return values;
  }

  /**
   * Sets the value of {@code key}. An empty value is not a delete.
   *
   * @throws InvalidInputException if a size limit is exceeded; the transaction is then unchanged
   */
  public void put(Key key, ByteString value) {
    Limits.checkValueSize(value.size());
    addMutation(key, Mutation.newBuilder().setKey(key.toByteString()).setValue(value).build());
  }

  /** Deletes {@code key}, which need not exist. The limits of {@link #put} apply. */
  public void delete(Key key) {
    addMutation(key, Mutation.newBuilder().setKey(key.toByteString()).build());
  }

  /**
   * Lets this transaction commit only if no other has changed {@code key} between its start and its
   * commit. That rules out write skew among transactions that all protect their reads. The key
   * counts toward the limits of {@link #put}.
   *
   * <p>The lock leaves no record, so a concurrent transaction can still lock or write the key and
   * commit afterward. To let only one of two transactions commit, both must write a common key.
   *
   * <p>While the cluster still runs a server of release 0.6.0, such a transaction aborts.
   */
  public void requireUnchanged(Key key) {
    checkActive();
    writes.addLock(key);
  }

  /**
   * Declares that the writes depend on no read, inside or outside this transaction. It may then
   * overwrite a concurrent commit, and runs at the same time as the other blind writers of one
   * contended key. The write with the highest commit timestamp remains. The commit still conflicts
   * if another transaction both starts and commits while its request is in transit.
   *
   * @throws IllegalStateException if the transaction has read; later reads throw that too
   */
  public void markBlind() {
    checkActive();
    checkState(!hasExposedSnapshot, "a transaction that has read cannot be blind");
    isBlind = true;
  }

  /**
   * Locks the written keys, after which no other writer can make {@link #commit} fail. Optional.
   * The client renews the locks until the transaction finishes; they delay neither reads nor
   * backups. If this method throws, the transaction has been rolled back.
   *
   * @throws TransactionConflictException if a concurrent transaction writes one of the keys
   */
  public void prepare() {
    checkActive();
    state = State.FINISHED; // Unless the prewrite succeeds.
    if (!writes.getWrittenKeys().isEmpty()) {
      snapshot.checkWritable();
      checkContention();
      protocol = runCall(writes.getKeys(), this::prewriteKeys);
    } else if (hasRead) {
      recordOutcome(/* hasConflicted= */ false);
    }
    state = State.PREPARED;
  }

  /**
   * Commits all writes atomically. Conflicts and outages are reported in the result, not thrown. A
   * transaction without writes commits at its start timestamp.
   */
  @CheckReturnValue
  public CommitResult commit() {
    if (state != State.PREPARED) {
      try {
        prepare();
      } catch (TidemarkException e) {
        return new CommitResult.Aborted(e);
      }
    }
    state = State.FINISHED;
    if (protocol == null) {
      return new CommitResult.Committed(getStartTs());
    }
    // A successor's read waits for this commit, but a prewrite without a read could overtake it.
    if (hasRead) {
      protocol.passHotKey();
    }
    return runCall(List.of(), protocol::commitKeys);
  }

  /** Discards the writes and releases any locks. Does nothing after {@link #commit}. */
  public void rollback() {
    if (state == State.PREPARED && protocol != null) {
      protocol.rollBackKeys();
    }
    state = State.FINISHED;
  }

  /** Equivalent to {@link #rollback}. */
  @Override
  public void close() {
    rollback();
  }

  /** Returns whether a commit request that names {@code key} as the primary has been answered. */
  boolean hasCommittedPrimary(Key key) {
    return protocol != null && protocol.hasCommittedPrimary(key);
  }

  /** Returns whether the commit request was answered with a rollback. */
  boolean isCommitRolledBack() {
    return protocol != null && protocol.isCommitRolledBack();
  }

  /** Returns the contended key whose lock the transaction should share, if it is blind. */
  Optional<Key> chooseSharedKey() {
    return isBlind && priority.mayShareLock()
        ? context.contendedKeys().chooseSharedKey(writes.getWrittenKeys())
        : Optional.empty();
  }

  private <T> T runCall(Collection<Key> keys, Supplier<T> call) {
    if (admission == null) {
      return call.get();
    }
    try {
      admission.startCall(keys);
      return call.get();
    } finally {
      admission.finishCall();
    }
  }

  private TwoPhaseCommit prewriteKeys() {
    Key primaryKey =
        chooseSharedKey().orElseGet(() -> TwoPhaseCommit.choosePrimaryKey(writes, priority));
    var commit =
        new TwoPhaseCommit(
            context,
            getStartTs(),
            age,
            writes,
            primaryKey,
            isBlind && priority.mayShareLock(),
            priority);
    long id = priority.reservationId() == 0 ? getStartTs() : priority.reservationId();
    try {
      context.lockMemory().runPrewrite(writes, id, commit::prewriteKeys);
    } catch (TransactionConflictException e) {
      if (isBlind) {
        e.findKey().ifPresent(context.contendedKeys()::recordConflict);
      }
      recordOutcome(/* hasConflicted= */ true);
      throw e;
    }
    recordOutcome(/* hasConflicted= */ false);
    return commit;
  }

  private void recordOutcome(boolean hasConflicted) {
    if (admission != null) {
      admission.recordOutcome(hasConflicted);
    }
  }

  /** Renews a start timestamp that has aged in a queue, if nobody has seen it. */
  private void renewStartTs() {
    if (!isStartTsFixed) {
      snapshot = new Snapshot(context, context.timestamps().fetchTimestamp(), priority);
      age.reset().start();
    }
  }

  /** Sends a first attempt to the wait queue of a hot key before it takes any lock. */
  private void checkContention() {
    if (isFirstAttempt) {
      context
          .reservations()
          .findHotKey(writes.getKeys())
          .ifPresent(
              key -> {
                throw new TransactionConflictException(
                    "other transactions are waiting for key '%s'".formatted(key), key);
              });
    }
  }

  private void addMutation(Key key, Mutation mutation) {
    checkActive();
    writes.addWrite(key, mutation);
  }

  private void checkActive() {
    checkState(state == State.ACTIVE, "the transaction is not active: state=%s", state);
  }
}

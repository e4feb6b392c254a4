package io.tidemark.node.kv;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.snapshots.Unit;
import io.tidemark.api.Key;
import io.tidemark.api.Limits;
import io.tidemark.api.ProtocolVersion;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.KvError;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.KvResult;
import io.tidemark.api.proto.Mutation;
import io.tidemark.api.proto.PrewriteRequest;
import io.tidemark.api.proto.ReleaseKeyRequest;
import io.tidemark.api.proto.ReserveKeyRequest;
import io.tidemark.api.proto.ReserveKeyResponse;
import io.tidemark.node.group.HostedGroup;
import io.tidemark.node.kv.ReservationQueue.Answer;
import io.tidemark.runtime.LatencyHistograms;
import io.tidemark.runtime.concurrent.PeriodicTask;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The wait queues of the contended keys on this node. They only decide who tries next: the state
 * machine still checks every conflict, so they are neither replicated nor kept across a leader
 * change. See journal/hot-keys.md. Thread-safe; no method blocks.
 */
final class KeyReservations implements AutoCloseable {
  private static final Duration TIMEOUT_CHECK_INTERVAL = Duration.ofMillis(100);

  private static final Duration KEY_GRANT_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration MEMORY_GRANT_TIMEOUT = Duration.ofSeconds(3);

  private static final Histogram WAIT_SECONDS =
      LatencyHistograms.createBuilder("tidemark_node_reservation_wait_seconds")
          .help("Time from a request for the reservation of a contended key until its answer.")
          .register();

  /** A null {@code key} stands for the group's lock memory. */
  private record GroupKey(HostedGroup group, @Nullable ByteString key) {
    Duration getGrantTimeout() {
      return key == null ? MEMORY_GRANT_TIMEOUT : KEY_GRANT_TIMEOUT;
    }

    boolean isLocked(boolean isShared) {
      return key == null
          ? group.getLockUsage().heapBytes() >= Limits.LARGE_LOCK_BYTES
          : group.getStore().hasConflictingLock(Key.of(key), isShared);
    }
  }

  /** Holds no idle queue. A queue is accessed only within an atomic update of its entry. */
  private final Map<GroupKey, ReservationQueue> queues = new ConcurrentHashMap<>();

  private final PeriodicTask timer = PeriodicTask.startOnDemand("reservations", this::runTimer);

  /** Answers a {@code reserve_key} operation when it is granted, or at the poll timeout. */
  void reserveKey(HostedGroup group, KvOperation operation, KvSession session) {
    long startNanos = System.nanoTime();
    Consumer<Answer> callback =
        answer -> {
          WAIT_SECONDS.observe(Unit.nanosToSeconds(System.nanoTime() - startNanos));
          session.addResult(createResult(operation, answer));
          session.flushResults();
        };
    ReserveKeyRequest request = operation.getReserveKey();
    var key = new GroupKey(group, request.hasKey() ? request.getKey() : null);
    boolean isShared = request.getIsShared() && supportsSharedLocks(group);
    queues.compute(
        key,
        (_, existing) -> {
          var queue =
              existing == null ? new ReservationQueue(key.getGrantTimeout(), startNanos) : existing;
          queue.addWaiter(operation.getReservationId(), isShared, callback, startNanos);
          return queue;
        });
    scheduleAdvance(key);
    timer.requestRun();
  }

  void releaseKey(HostedGroup group, KvOperation operation) {
    ReleaseKeyRequest request = operation.getReleaseKey();
    var key = new GroupKey(group, request.hasKey() ? request.getKey() : null);
    long id = operation.getReservationId();
    if (request.getIsCommitting()) {
      updateQueue(key, queue -> queue.passReservation(id, System.nanoTime()));
    } else {
      updateQueue(key, queue -> queue.releaseKey(id, System.nanoTime()));
      scheduleAdvance(key);
    }
  }

  /**
   * Runs {@code read} on the group's completion executor once the lock on {@code key} is gone, or
   * at a timeout. Returns false unless the key is hot. The writer of such a key commits sooner than
   * a reader could push its lock, and its successor's read usually arrives before that commit.
   */
  boolean tryDeferRead(HostedGroup group, ByteString key, Runnable read) {
    Executor executor = group.getBatcher().getCompletionExecutor();
    return testQueue(
        new GroupKey(group, key),
        queue -> {
          if (queue.isHot()) {
            queue.addBlockedRead(() -> executor.execute(read), System.nanoTime());
          }
          return queue.isHot();
        });
  }

  /** Refuses a prewrite that would overtake a reservation, if its client can wait for one. */
  Optional<KvError> checkPrewrite(HostedGroup group, KvOperation operation) {
    long id = operation.getReservationId();
    if (id == 0 || queues.isEmpty()) {
      return Optional.empty();
    }
    PrewriteRequest prewrite = operation.getPrewrite();
    boolean isBlind = prewrite.getIsBlind() && supportsSharedLocks(group);
    for (ByteString key :
        Iterables.concat(
            Lists.transform(prewrite.getMutationsList(), Mutation::getKey),
            prewrite.getLockOnlyKeysList())) {
      if (testQueue(
          new GroupKey(group, key),
          queue ->
              queue.hasOlderTransaction(id, isBlind && key.equals(prewrite.getPrimaryKey())))) {
        return Optional.of(
            KvError.newBuilder()
                .setCode(KvError.Code.WRITE_CONFLICT)
                .setKey(key)
                .setMessage("key '%s' is reserved for an older transaction".formatted(Key.of(key)))
                .build());
      }
    }
    return Optional.empty();
  }

  /** Returns whether {@code operation} unlocks a hot key for which a transaction waits. */
  boolean isAwaited(HostedGroup group, KvOperation operation) {
    for (GroupKey key : listAwaitedKeys(group, operation)) {
      if (testQueue(key, ReservationQueue::isHot)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Passes a reservation on as soon as its holder's commit is in the batcher. The next holder's
   * start timestamp is issued later, and its read and its prewrite wait for that commit.
   */
  void handleSubmitted(HostedGroup group, KvOperation operation) {
    if (operation.hasCommit() && operation.getReservationId() != 0) {
      updateQueue(
          new GroupKey(group, operation.getCommit().getPrimaryKey()),
          queue -> queue.passReservation(operation.getReservationId(), System.nanoTime()));
    }
  }

  /**
   * Resumes the reads and advances the queues of the keys that {@code operation} has unlocked, or
   * renews its reservations.
   */
  void handleApplied(HostedGroup group, KvOperation operation) {
    if (operation.hasPrewrite() && !queues.isEmpty()) {
      long id =
          operation.getReservationId() == 0
              ? operation.getPrewrite().getStartTs()
              : operation.getReservationId();
      Consumer<ReservationQueue> renewal = queue -> queue.renewReservation(id, System.nanoTime());
      updateQueue(new GroupKey(group, null), renewal);
      updateQueue(new GroupKey(group, operation.getPrewrite().getPrimaryKey()), renewal);
    }
    for (GroupKey key : listAwaitedKeys(group, operation)) {
      updateQueue(key, ReservationQueue::resumeReads);
      scheduleAdvance(key);
    }
  }

  @Override
  public void close() {
    timer.close();
  }

  private List<GroupKey> listAwaitedKeys(HostedGroup group, KvOperation operation) {
    if (queues.isEmpty() || !(operation.hasCommit() || operation.hasResolveLocks())) {
      return List.of();
    }
    List<GroupKey> keys = new ArrayList<>();
    if (operation.hasCommit()) {
      keys.add(new GroupKey(group, operation.getCommit().getPrimaryKey()));
    }
    for (ByteString key :
        operation.hasCommit()
            ? operation.getCommit().getSecondaryKeysList()
            : operation.getResolveLocks().getKeysList()) {
      keys.add(new GroupKey(group, key));
    }
    keys.removeIf(key -> !testQueue(key, ReservationQueue::isUnlockAwaited));
    return keys;
  }

  private static boolean supportsSharedLocks(HostedGroup group) {
    return group.getActiveVersion().isAtLeast(ProtocolVersion.V4);
  }

  private void runTimer() throws InterruptedException {
    if (!queues.isEmpty()) {
      timer.requestRun();
      Thread.sleep(TIMEOUT_CHECK_INTERVAL);
      queues.keySet().forEach(this::advanceQueue);
    }
  }

  /** Reading a lock can wait for the state machine, which the event loop must not do. */
  private void scheduleAdvance(GroupKey key) {
    key.group().getBatcher().getCompletionExecutor().execute(() -> advanceQueue(key));
  }

  private void advanceQueue(GroupKey key) {
    try {
      key.group().checkLeader();
      // A waiter that arrives meanwhile schedules its own advance.
      boolean isShared = testQueue(key, ReservationQueue::isNextShared);
      boolean isLocked = !testQueue(key, ReservationQueue::hasWaiters) || key.isLocked(isShared);
      updateQueue(
          key,
          queue ->
              queue.advanceQueue(isLocked || queue.isNextShared() != isShared, System.nanoTime()));
    } catch (TidemarkException _) {
      // The waiters ask again, and are redirected.
      updateQueue(key, ReservationQueue::clearQueue);
    }
  }

  /** Returns false if {@code key} has no queue. */
  private boolean testQueue(GroupKey key, Predicate<ReservationQueue> condition) {
    boolean[] isMet = {false};
    updateQueue(key, queue -> isMet[0] = condition.test(queue));
    return isMet[0];
  }

  private void updateQueue(GroupKey key, Consumer<ReservationQueue> update) {
    queues.computeIfPresent(
        key,
        (_, queue) -> {
          update.accept(queue);
          return queue.isIdle(System.nanoTime()) ? null : queue;
        });
  }

  private static KvResult createResult(KvOperation operation, Answer answer) {
    return KvResult.newBuilder()
        .setId(operation.getId())
        .setReserveKey(
            ReserveKeyResponse.newBuilder()
                .setIsGranted(answer.isGranted())
                .setIsHot(answer.isHot()))
        .build();
  }
}

package io.tidemark.client;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.grpc.Deadline;
import io.tidemark.api.Key;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.ReleaseKeyRequest;
import io.tidemark.api.proto.ReserveKeyRequest;
import io.tidemark.api.proto.ReserveKeyResponse;
import io.tidemark.runtime.concurrent.Deadlines;
import java.time.Duration;
import java.util.Collection;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/**
 * Waits in the nodes' queues for contended keys, and remembers which keys are hot. A reservation
 * only avoids conflicts, so a transaction can always run without one. Thread-safe.
 */
final class ReservationClient {
  private static final Duration HOT_KEY_EXPIRY = Duration.ofSeconds(10);
  private static final int MAX_HOT_KEYS = 4096;

  /** A node answers a request for a reservation after about a second at the latest. */
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  private final KvDispatcher dispatcher;
  private final Cache<Key, Boolean> hotKeys =
      CacheBuilder.newBuilder().maximumSize(MAX_HOT_KEYS).expireAfterWrite(HOT_KEY_EXPIRY).build();

  /** One transaction for each key waits at the node, and the others wait here. */
  private final LoadingCache<Key, Semaphore> localQueues =
      CacheBuilder.newBuilder()
          .weakValues()
          .build(CacheLoader.from(() -> new Semaphore(1, /* fair= */ true)));

  ReservationClient(KvDispatcher dispatcher) {
    this.dispatcher = dispatcher;
  }

  /** Returns one of {@code keys} that its leader has recently reported as hot. */
  Optional<Key> findHotKey(Collection<Key> keys) {
    return hotKeys.size() == 0 ? Optional.empty() : keys.stream().filter(this::isHot).findFirst();
  }

  boolean isHot(Key key) {
    return hotKeys.getIfPresent(key) != null;
  }

  /** Returns whether the reservation of {@code key} was granted. See {@link #pollReservation}. */
  boolean tryReserveKey(Key key, boolean isShared, long reservationId, Deadline deadline) {
    Semaphore localQueue = localQueues.getUnchecked(key);
    if (!Deadlines.tryAcquire(localQueue, 1, deadline)) {
      return false;
    }
    try {
      return pollReservation(
          requestDeadline -> requestReservation(key, isShared, reservationId, requestDeadline),
          deadline);
    } finally {
      localQueue.release();
    }
  }

  /** With {@code isCommitting}, the next waiter is granted although the key is still locked. */
  void releaseKey(Key key, long reservationId, boolean isCommitting) {
    var request =
        ReleaseKeyRequest.newBuilder().setKey(key.toByteString()).setIsCommitting(isCommitting);
    try {
      var _ =
          dispatcher.executeAtKey(
              key,
              () -> createOperation(key, reservationId).setReleaseKey(request),
              Deadlines.createDeadline(REQUEST_TIMEOUT));
    } catch (TidemarkException _) {
      // The reservation ends at its timeout, or has ended with its leader's term.
    }
  }

  /**
   * Repeats {@code request} until {@code deadline}, and returns whether it was granted. The last
   * request may outlast the deadline: the oldest waiter is both the next to time out and the next
   * to be granted, so abandoned requests would take every grant of a long queue.
   */
  static boolean pollReservation(
      Function<Deadline, ReserveKeyResponse> request, Deadline deadline) {
    try {
      while (!deadline.isExpired()) {
        if (request.apply(Deadlines.createDeadline(REQUEST_TIMEOUT)).getIsGranted()) {
          return true;
        }
      }
      return false;
    } catch (UnavailableException _) {
      return false;
    }
  }

  private ReserveKeyResponse requestReservation(
      Key key, boolean isShared, long reservationId, Deadline deadline) {
    var request = ReserveKeyRequest.newBuilder().setKey(key.toByteString()).setIsShared(isShared);
    ReserveKeyResponse response =
        dispatcher
            .executeAtKey(
                key, () -> createOperation(key, reservationId).setReserveKey(request), deadline)
            .getReserveKey();
    if (response.getIsHot()) {
      hotKeys.put(key, true);
    }
    return response;
  }

  private KvOperation.Builder createOperation(Key key, long reservationId) {
    return new AttemptPriority(reservationId, key, isHot(key), /* mayShareLock= */ false)
        .createOperation();
  }
}

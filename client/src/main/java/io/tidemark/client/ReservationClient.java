package io.tidemark.client;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.grpc.Deadline;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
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
import java.util.function.Supplier;

/**
 * Waits in the nodes' queues for contended keys, and remembers which keys those are. A reservation
 * only avoids conflicts, so a transaction can always run without one. Thread-safe.
 */
final class ReservationClient {
  private static final Duration CONTENTION_MEMORY = Duration.ofSeconds(10);
  private static final int MAX_CONTENDED_KEYS = 4096;

  private final KvDispatcher dispatcher;
  private final Cache<Key, Boolean> contendedKeys =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_CONTENDED_KEYS)
          .expireAfterWrite(CONTENTION_MEMORY)
          .build();

  /** One transaction for each key waits at the node, and the others wait here. */
  private final LoadingCache<Key, Semaphore> localQueues =
      CacheBuilder.newBuilder()
          .weakValues()
          .build(CacheLoader.from(() -> new Semaphore(1, /* fair= */ true)));

  ReservationClient(KvDispatcher dispatcher) {
    this.dispatcher = dispatcher;
  }

  /** Returns one of {@code keys} for which a transaction has recently had to wait. */
  Optional<Key> findContendedKey(Collection<Key> keys) {
    return contendedKeys.size() == 0
        ? Optional.empty()
        : keys.stream().filter(key -> contendedKeys.getIfPresent(key) != null).findFirst();
  }

  /** Returns whether the reservation of {@code key} was granted before {@code deadline}. */
  boolean tryReserveKey(Key key, long reservationId, Deadline deadline) {
    Semaphore localQueue = localQueues.getUnchecked(key);
    if (!Deadlines.tryAcquire(localQueue, 1, deadline)) {
      return false;
    }
    try {
      var request = ReserveKeyRequest.newBuilder().setKey(key.toByteString());
      return pollReservation(
          () -> {
            ReserveKeyResponse response =
                dispatcher
                    .executeAtKey(
                        key, () -> createOperation(reservationId).setReserveKey(request), deadline)
                    .getReserveKey();
            if (response.getIsContended()) {
              contendedKeys.put(key, true);
            }
            return response;
          },
          deadline);
    } finally {
      localQueue.release();
    }
  }

  void releaseKey(Key key, long reservationId, Deadline deadline) {
    var request = ReleaseKeyRequest.newBuilder().setKey(key.toByteString());
    var _ =
        dispatcher.executeAtKey(
            key, () -> createOperation(reservationId).setReleaseKey(request), deadline);
  }

  /** Repeats {@code request}, and returns whether it was granted before {@code deadline}. */
  static boolean pollReservation(Supplier<ReserveKeyResponse> request, Deadline deadline) {
    try {
      while (!deadline.isExpired()) {
        if (request.get().getIsGranted()) {
          return true;
        }
      }
      return false;
    } catch (UnavailableException | InvalidInputException _) {
      // A node of release 0.4.0 rejects the operation as invalid.
      return false;
    }
  }

  static KvOperation.Builder createOperation(long reservationId) {
    return KvOperation.newBuilder().setReservationId(reservationId).setIsUrgent(true);
  }
}

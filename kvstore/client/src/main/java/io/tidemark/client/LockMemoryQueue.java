package io.tidemark.client;

import io.grpc.Deadline;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.Limits;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.ReleaseKeyRequest;
import io.tidemark.api.proto.ReserveKeyRequest;
import io.tidemark.client.routing.RouteCache;
import io.tidemark.runtime.concurrent.Deadlines;
import io.tidemark.runtime.config.ClientConfig;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Lets large transactions lock their keys in a group one after the other. Side by side, each would
 * get a part of the group's lock memory, and most would have to start again. Thread-safe.
 */
final class LockMemoryQueue {
  private final KvDispatcher dispatcher;
  private final RouteCache routes;
  private final BackgroundTasks background;
  private final ClientConfig config;

  LockMemoryQueue(
      KvDispatcher dispatcher, RouteCache routes, BackgroundTasks background, ClientConfig config) {
    this.dispatcher = dispatcher;
    this.routes = routes;
    this.background = background;
    this.config = config;
  }

  /**
   * Runs {@code prewrite}, for a large transaction under the reservation of the group in which it
   * needs the most memory. After the operation timeout it runs without the reservation.
   */
  void runPrewrite(WriteSet writes, long reservationId, Runnable prewrite) {
    Optional<GroupId> group =
        isLarge(writes.getKeys().size(), writes.getByteCount())
            ? findLargestGroup(writes)
            : Optional.empty();
    if (group.isEmpty() || !tryReserveGroup(group.get(), reservationId)) {
      prewrite.run();
      return;
    }
    try {
      prewrite.run();
    } finally {
      background.startTask(() -> releaseGroup(group.get(), reservationId));
    }
  }

  private static boolean isLarge(int keyCount, long byteCount) {
    return (long) keyCount * Limits.LOCK_OVERHEAD_BYTES + byteCount >= Limits.LARGE_LOCK_BYTES;
  }

  private Optional<GroupId> findLargestGroup(WriteSet writes) {
    Deadline deadline = Deadlines.createDeadline(config.operationTimeout());
    return routes.groupKeys(List.copyOf(writes.getKeys()), deadline).entrySet().stream()
        .filter(entry -> isLarge(entry.getValue().size(), countBytes(entry.getValue(), writes)))
        .max(Map.Entry.comparingByValue(Comparator.comparingInt(List::size)))
        .map(Map.Entry::getKey);
  }

  private static long countBytes(List<Key> keys, WriteSet writes) {
    return keys.stream().mapToLong(writes::getSerializedSize).sum();
  }

  private boolean tryReserveGroup(GroupId group, long reservationId) {
    Deadline deadline = Deadlines.createDeadline(config.operationTimeout());
    return ReservationClient.pollReservation(
        requestDeadline ->
            dispatcher
                .executeAtGroup(
                    group,
                    /* key= */ null,
                    () ->
                        KvOperation.newBuilder()
                            .setReservationId(reservationId)
                            .setReserveKey(ReserveKeyRequest.getDefaultInstance()),
                    requestDeadline)
                .getReserveKey(),
        deadline);
  }

  private void releaseGroup(GroupId group, long reservationId) {
    dispatcher.executeAtGroup(
        group,
        /* key= */ null,
        () ->
            KvOperation.newBuilder()
                .setReservationId(reservationId)
                .setReleaseKey(ReleaseKeyRequest.getDefaultInstance()),
        Deadlines.createDeadline(config.attemptTimeout()));
  }
}

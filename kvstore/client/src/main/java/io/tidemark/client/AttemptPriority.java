package io.tidemark.client;

import io.tidemark.api.Key;
import io.tidemark.api.proto.KvOperation;
import org.jspecify.annotations.Nullable;

/**
 * The position of one attempt of a transaction in the wait queues of contended keys.
 *
 * @param reservationId the start timestamp of the first attempt, or 0 if there will be no retry
 * @param reservedKey the key whose reservation the attempt holds
 * @param isUrgent whether that key is hot, so that every delay of the attempt lowers its throughput
 * @param mayShareLock whether a blind attempt shares its primary lock, where it can be overtaken
 */
record AttemptPriority(
    long reservationId, @Nullable Key reservedKey, boolean isUrgent, boolean mayShareLock) {
  static final AttemptPriority NONE = new AttemptPriority(0, null, false, true);

  /** Starts a read, prewrite or commit of the attempt. */
  KvOperation.Builder createOperation() {
    return KvOperation.newBuilder().setReservationId(reservationId).setIsUrgent(isUrgent);
  }
}

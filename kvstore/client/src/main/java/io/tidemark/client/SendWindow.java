package io.tidemark.client;

import io.tidemark.api.proto.KvError;
import io.tidemark.api.proto.KvResult;

/**
 * How many unanswered operations one stream may have. It halves when the node sheds load, and grows
 * only while it holds work back, so that a burst waits in the client instead of being rejected
 * repeatedly. One thread records results; any thread may query.
 */
final class SendWindow {
  static final int INITIAL_SIZE = 64;
  static final int MAX_SIZE = 2048;

  /** The windows of a few dozen clients fit into the smallest concurrency limit of a group. */
  private static final int MIN_SIZE = 8;

  /** Applies after the first rejection. Until then the size doubles with each round trip. */
  private static final double GROWTH_PER_RESULT = 1.0 / 16;

  private volatile double size = INITIAL_SIZE;

  /** Rejections of operations with smaller IDs predate the last decrease. */
  private long firstIdAfterDecrease;

  int getSize() {
    return (int) size;
  }

  /** Returns whether a read or a prewrite may be sent. */
  boolean admitsNewWork(int unansweredCount) {
    return unansweredCount < size;
  }

  /** Operations that finish transactions have room of their own, and are never shed. */
  boolean admitsCompletion(int unansweredCount) {
    return unansweredCount < 2 * MAX_SIZE;
  }

  /**
   * Adjusts the size.
   *
   * @param nextId the ID of the next operation to be sent
   * @param hasWaiters whether a transaction waits for admission
   */
  void recordResult(KvResult result, int unansweredCount, long nextId, boolean hasWaiters) {
    double oldSize = size;
    if (!result.hasError() || result.getError().getCode() != KvError.Code.OVERLOADED) {
      if (hasWaiters || unansweredCount >= oldSize / 2) {
        size = Math.min(MAX_SIZE, oldSize + (firstIdAfterDecrease == 0 ? 1 : GROWTH_PER_RESULT));
      }
    } else if (result.getId() >= firstIdAfterDecrease) {
      size = Math.max(MIN_SIZE, Math.min(oldSize, unansweredCount) / 2);
      firstIdAfterDecrease = nextId;
    }
  }
}

package io.tidemark.client;

import io.tidemark.api.proto.KvError;
import io.tidemark.api.proto.KvResult;

/**
 * How many unanswered operations one stream may have. It halves when the node sheds load and grows
 * with other results, so that excess work waits in the client instead of being rejected repeatedly.
 * One thread records results; any thread may query.
 */
final class SendWindow {
  static final int MAX_SIZE = 2048;
  private static final int MIN_SIZE = 32;
  private static final double GROWTH_PER_RESULT = 1.0 / 16;

  private volatile double size = MAX_SIZE;

  /** Rejections of operations with smaller IDs predate the last decrease. */
  private long firstIdAfterDecrease;

  /** Returns whether a read or a prewrite may be sent. */
  boolean admitsNewWork(int unansweredCount) {
    return unansweredCount < size;
  }

  /** Operations that finish transactions have room of their own, and are never shed. */
  boolean admitsCompletion(int unansweredCount) {
    return unansweredCount < 2 * MAX_SIZE;
  }

  /** Adjusts the size. {@code nextId} is the ID of the next operation to be sent. */
  void recordResult(KvResult result, int unansweredCount, long nextId) {
    double oldSize = size;
    if (!result.hasError() || result.getError().getCode() != KvError.Code.OVERLOADED) {
      size = Math.min(MAX_SIZE, oldSize + GROWTH_PER_RESULT);
    } else if (result.getId() >= firstIdAfterDecrease) {
      size = Math.max(MIN_SIZE, Math.min(oldSize, unansweredCount) / 2);
      firstIdAfterDecrease = nextId;
    }
  }
}

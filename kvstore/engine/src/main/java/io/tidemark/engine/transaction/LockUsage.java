package io.tidemark.engine.transaction;

import io.tidemark.api.proto.KvError;
import java.util.List;

/**
 * The memory that the locks of a group take.
 *
 * @param largestTransactions the start_ts of the two transactions with the most lock bytes, or none
 *     while {@code heapBytes} is far below every limit
 */
public record LockUsage(long heapBytes, List<Long> largestTransactions) {
  public static final LockUsage EMPTY = new LockUsage(0, List.of());

  /**
   * Returns the answer to a prewrite whose locks do not fit. Partly prewritten transactions could
   * wait for each other's memory, so wait-die applies: one that is younger than a large holder gets
   * a conflict, and releases its locks.
   */
  public KvError.Code chooseRefusalCode(long startTs) {
    return largestTransactions.stream().anyMatch(holderTs -> holderTs < startTs)
        ? KvError.Code.WRITE_CONFLICT
        : KvError.Code.OVERLOADED;
  }
}

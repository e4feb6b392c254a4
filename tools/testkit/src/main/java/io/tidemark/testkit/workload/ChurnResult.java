package io.tidemark.testkit.workload;

/**
 * The operations of a churn run that changed the cluster.
 *
 * @param moveCount excludes the moves that merges across groups make
 * @param failureCount the scheduled operations that failed or could not start
 */
public record ChurnResult(
    long splitCount, long mergeCount, long moveCount, long leaderTransferCount, long failureCount) {
  public static final ChurnResult NONE = new ChurnResult(0, 0, 0, 0, 0);

  /** Returns whether at least {@code fraction} of the scheduled operations completed. */
  public boolean hasCompletedFraction(double fraction) {
    long completedCount = splitCount + mergeCount + moveCount + leaderTransferCount;
    return completedCount >= fraction * (completedCount + failureCount);
  }

  /** Returns one line of text for a terminal. */
  public String formatSummary() {
    return "Churn: %d splits, %d merges, %d moves, %d leader transfers; %d failed"
        .formatted(splitCount, mergeCount, moveCount, leaderTransferCount, failureCount);
  }
}

package io.tidemark.api.feed;

import io.tidemark.api.TidemarkException;

/**
 * The store has discarded, or may have discarded, the requested offsets or versions. An adapter's
 * message must quote no key or value, because a task's failure reason is stored in clear.
 */
public final class HistoryUnavailableException extends TidemarkException {
  private final boolean permitsRestart;

  public HistoryUnavailableException(String message) {
    this(message, /* permitsRestart= */ false);
  }

  private HistoryUnavailableException(String message, boolean permitsRestart) {
    super(message);
    this.permitsRestart = permitsRestart;
  }

  /**
   * Reports a loss with no sign that the store was restored or replaced, such as a compaction. The
   * backup may then take a new base snapshot without the operator.
   */
  public static HistoryUnavailableException ofDiscardedLog(String message) {
    return new HistoryUnavailableException(message, /* permitsRestart= */ true);
  }

  public boolean permitsRestart() {
    return permitsRestart;
  }
}

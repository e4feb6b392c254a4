package io.tidemark.api.feed;

import io.tidemark.api.TidemarkException;

/**
 * The store has discarded, or may have discarded, the requested offsets or versions. An adapter's
 * message must quote no key or value, because a task's failure reason is stored in clear.
 */
public final class HistoryUnavailableException extends TidemarkException {
  public HistoryUnavailableException(String message) {
    super(message);
  }
}

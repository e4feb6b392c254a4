package io.tidemark.api.feed;

import io.tidemark.api.TidemarkException;

/** The store has discarded, or may have discarded, the requested offsets or versions. */
public final class HistoryUnavailableException extends TidemarkException {
  public HistoryUnavailableException(String message) {
    super(message);
  }
}

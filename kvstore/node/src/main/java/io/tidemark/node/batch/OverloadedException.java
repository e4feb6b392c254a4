package io.tidemark.node.batch;

import io.tidemark.api.UnavailableException;

/** A queue is full. The request had no effect, and can be retried after a delay. */
public final class OverloadedException extends UnavailableException {
  public OverloadedException(String message) {
    super(message);
  }
}

package io.tidemark.api;

import org.jspecify.annotations.Nullable;

/** A transient failure. The operation may or may not have taken effect, and can be retried. */
public class UnavailableException extends TidemarkException {
  public UnavailableException(String message) {
    super(message);
  }

  public UnavailableException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}

package io.tidemark.api;

import org.jspecify.annotations.Nullable;

/** An expected failure whose message is complete enough to show to an operator. */
public class TidemarkException extends RuntimeException {
  public TidemarkException(String message) {
    super(message);
  }

  public TidemarkException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}

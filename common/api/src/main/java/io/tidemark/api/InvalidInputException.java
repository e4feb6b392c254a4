package io.tidemark.api;

import org.jspecify.annotations.Nullable;

/** The caller's input was rejected and nothing was changed. A retry cannot succeed. */
public class InvalidInputException extends TidemarkException {
  public InvalidInputException(String message) {
    super(message);
  }

  public InvalidInputException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}

package io.tidemark.storage;

import io.tidemark.api.TidemarkException;
import org.jspecify.annotations.Nullable;

/** Storage refused a request, for example for a missing bucket, credential or permission. */
public final class StorageAccessException extends TidemarkException {
  public StorageAccessException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}

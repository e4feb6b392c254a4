package io.tidemark.archive.encryption;

import io.tidemark.api.TidemarkException;

/** A keyset is missing, unreadable or not the one that an intact object was encrypted with. */
public final class KeysetException extends TidemarkException {
  public KeysetException(String message) {
    super(message);
  }
}

package io.tidemark.archive.encryption;

import io.tidemark.api.UnavailableException;

/**
 * A key service has failed or refused a request. That says nothing about which keys a keyset has,
 * so this is no {@link KeysetException}, which some callers take for a missing key.
 */
public final class KeyServiceException extends UnavailableException {
  public KeyServiceException(String message) {
    super(message);
  }
}

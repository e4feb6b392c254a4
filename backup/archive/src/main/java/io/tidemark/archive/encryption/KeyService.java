package io.tidemark.archive.encryption;

import java.util.ServiceLoader;

/**
 * A service that encrypts a small secret with a key that never leaves it. {@link ServiceLoader}
 * finds the implementations, which are thread-safe. Each call ends within a bounded time, and
 * throws {@link KeyServiceException} for any failure.
 */
public interface KeyService {
  /** Returns the form of the URIs of this service's keys. */
  String getUriSyntax();

  boolean acceptsUri(String uri);

  /** Returns the ciphertext in the service's own text form. */
  String encryptSecret(String uri, byte[] secret);

  byte[] decryptSecret(String uri, String ciphertext);
}

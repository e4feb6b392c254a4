package io.tidemark.agent.upload;

import io.tidemark.api.TidemarkException;

/** An object was encrypted with a key that has been retired since. No retry can store it. */
final class RetiredKeyException extends TidemarkException {
  RetiredKeyException(String objectName) {
    super("discarded %s, because its encryption key has been retired".formatted(objectName));
  }
}

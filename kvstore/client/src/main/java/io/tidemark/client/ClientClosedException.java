package io.tidemark.client;

import io.tidemark.api.TidemarkException;

/** An operation was pending or started after {@link TidemarkClient#close}. */
final class ClientClosedException extends TidemarkException {
  ClientClosedException() {
    super("the client is closed");
  }
}

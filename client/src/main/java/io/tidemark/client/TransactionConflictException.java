package io.tidemark.client;

import io.tidemark.api.TidemarkException;

/** A concurrent transaction prevented a commit. Nothing was written, and a retry can succeed. */
public class TransactionConflictException extends TidemarkException {
  public TransactionConflictException(String message) {
    super(message);
  }
}

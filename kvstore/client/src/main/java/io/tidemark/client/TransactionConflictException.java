package io.tidemark.client;

import io.tidemark.api.Key;
import io.tidemark.api.TidemarkException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A concurrent transaction prevented a commit. Nothing was written, and a retry can succeed. */
public class TransactionConflictException extends TidemarkException {
  private final transient @Nullable Key key;

  public TransactionConflictException(String message) {
    this(message, null);
  }

  TransactionConflictException(String message, @Nullable Key key) {
    super(message);
    this.key = key;
  }

  /** Returns the key that both transactions write, if the conflict was about one. */
  public Optional<Key> findKey() {
    return Optional.ofNullable(key);
  }
}

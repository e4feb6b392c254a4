package io.tidemark.storage;

import io.tidemark.api.InvalidInputException;
import java.time.Instant;
import java.util.Optional;
import java.util.ServiceLoader;

/**
 * The storage behind one URL scheme. {@link ServiceLoader} finds the implementations, so their
 * constructors must be cheap. No method sends a request.
 */
public interface StorageBackend {
  /** Returns the form of this back end's URLs, such as {@code s3://BUCKET/PREFIX}. */
  String getUrlSyntax();

  /**
   * Returns empty if {@code url} does not have the form of {@link #getUrlSyntax}.
   *
   * @throws InvalidInputException if it has that form, but names unsupported storage
   */
  Optional<StorageUrl> parseUrl(String url);

  /** Opens {@code url}, which {@link #parseUrl} has returned. */
  ObjectStore openStore(StorageUrl url, StorageOptions options);

  /**
   * Opens {@code url} read-only, as it was at {@code time} by the storage's clock.
   *
   * @throws InvalidInputException if this back end keeps no versions
   */
  default ReadOnlyObjectStore openStoreAsOf(StorageUrl url, Instant time, StorageOptions options) {
    throw new InvalidInputException("--as-of is not supported for " + getUrlSyntax());
  }

  /** Opens the locks of the objects at {@code url}. Returns empty if this back end has none. */
  default Optional<ObjectLocks> openLocks(StorageUrl url, StorageOptions options) {
    return Optional.empty();
  }

  /** Initializes this back end's libraries, so that its first request does not. */
  default void preloadLibraries() {}
}

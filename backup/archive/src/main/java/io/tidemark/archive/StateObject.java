package io.tidemark.archive;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.UnavailableException;
import io.tidemark.archive.format.ChecksumRetries;
import io.tidemark.runtime.concurrent.RetryPolicy;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.StoredObject;
import io.tidemark.storage.WriteResult;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * An object that is replaced in place, by reading it, deciding, and writing conditionally.
 *
 * <p>A write that storage does not acknowledge may have landed, and may still land: a rejection can
 * answer another copy of the same request. The only way on is to read the object and decide again.
 * Thread-safe; the caller owns {@code store}.
 *
 * @param decoder throws {@link io.tidemark.api.DamagedBackupException} for damaged content
 */
public record StateObject<T>(
    ObjectStore store,
    String name,
    Function<StoredObject, T> decoder,
    Function<T, byte[]> encoder) {
  /** For an update whose caller repeats it later, or reports the failure. */
  public static final RetryPolicy BRIEF_RETRIES =
      RetryPolicy.ofFixedDelay(Duration.ofMillis(100)).withMaxAttempts(4);

  /** A stored value, and the condition for replacing it. */
  public record Version<T>(T value, String etag) {}

  /** Returns empty if the object does not exist. It reads again before it reports damage. */
  public Optional<Version<T>> readVersion() {
    return ChecksumRetries.readIntact(
        () ->
            store
                .getObject(name)
                .map(object -> new Version<>(decoder.apply(object), object.etag())));
  }

  public Optional<T> readValue() {
    return readVersion().map(Version::value);
  }

  /**
   * Applies {@code transition} atomically, and returns its last result. Each attempt reads the
   * object, so {@code transition} can receive its own earlier result.
   *
   * @param transition maps the stored value, or empty for an absent object, to the next one. An
   *     equal or empty result writes nothing.
   * @throws UnavailableException if no attempt was seen to land; one may still land later
   */
  @CanIgnoreReturnValue
  public Optional<T> updateValue(RetryPolicy retries, UnaryOperator<Optional<T>> transition) {
    return retries.callWithRetries(
        () -> {
          Optional<Version<T>> stored = readVersion();
          Optional<T> current = stored.map(Version::value);
          Optional<T> next = transition.apply(current);
          if (next.isPresent() && !next.equals(current)) {
            writeVersion(next.get(), stored.map(Version::etag));
          }
          return next;
        });
  }

  /**
   * Makes one attempt to store {@code next}, for a caller that repeats its whole decision itself.
   *
   * @param expectedEtag that of the version from which {@code next} was decided, or empty to create
   *     the object
   * @throws UnavailableException unless storage acknowledges the write
   */
  @CanIgnoreReturnValue
  public Version<T> writeVersion(T next, Optional<String> expectedEtag) {
    return writeVersion(next, expectedEtag, WriteSender.DIRECT);
  }

  /** As {@link #writeVersion(Object, Optional)}, through {@code sender}. */
  @CanIgnoreReturnValue
  public Version<T> writeVersion(T next, Optional<String> expectedEtag, WriteSender sender) {
    byte[] content = encoder.apply(next);
    WriteResult result =
        sender.sendWrite(
            () ->
                expectedEtag.isPresent()
                    ? store.replaceObject(name, content, expectedEtag.get())
                    : store.createObject(name, content));
    return switch (result) {
      case WriteResult.Accepted(String etag) -> new Version<>(next, etag);
      case WriteResult.Rejected _ ->
          throw new UnavailableException(name + " was changed concurrently");
      case WriteResult.Unknown(Exception cause) ->
          throw new UnavailableException(
              "update of %s has an unknown outcome: %s".formatted(name, cause.getMessage()), cause);
    };
  }
}

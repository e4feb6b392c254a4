package io.tidemark.archive.encryption;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.UncheckedExecutionException;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.InvalidInputException;
import io.tidemark.archive.encryption.WrappedKeyset.Wrapping;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Wraps and unwraps the keys of {@link WrappedKeyset}s with key services. A process keeps each
 * unwrapped key until it ends, so it needs a service only once for each. Thread-safe.
 */
final class WrappingKeys {
  private static final Logger logger = LoggerFactory.getLogger(WrappingKeys.class);

  /** Limits the requests of a process that retries during an outage. */
  private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

  private static final List<KeyService> SERVICES =
      ServiceLoader.load(KeyService.class, KeyService.class.getClassLoader()).stream()
          .map(ServiceLoader.Provider::get)
          .toList();

  private static final Cache<List<Wrapping>, byte[]> KEYS = CacheBuilder.newBuilder().build();
  private static final Cache<List<Wrapping>, String> RECENT_FAILURES =
      CacheBuilder.newBuilder().expireAfterWrite(RETRY_DELAY).build();

  private WrappingKeys() {}

  /** Each service also has to return the key, because a credential may permit only encryption. */
  static List<Wrapping> wrapKey(byte[] key, List<String> uris) {
    uris.forEach(WrappingKeys::findService);
    return uris.stream()
        .distinct()
        .map(
            uri -> {
              var wrapping = new Wrapping(uri, findService(uri).encryptSecret(uri, key));
              if (!Arrays.equals(requestKey(wrapping), key)) {
                throw new KeyServiceException(uri + " has decrypted the key to other bytes");
              }
              return wrapping;
            })
        .toList();
  }

  /** Throws {@link KeyServiceException} if no service returns the key. */
  static byte[] unwrapKey(List<Wrapping> wrappings) {
    try {
      return KEYS.get(wrappings, () -> requestFirstKey(wrappings));
    } catch (ExecutionException | UncheckedExecutionException e) {
      Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
      throw new IllegalStateException(e);
    }
  }

  /** Asks all services at once, so that one in a lost region delays nothing. */
  private static byte[] requestFirstKey(List<Wrapping> wrappings) {
    String recentFailure = RECENT_FAILURES.getIfPresent(wrappings);
    if (recentFailure != null) {
      throw new KeyServiceException(recentFailure);
    }
    Set<String> failures = new ConcurrentSkipListSet<>();
    ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    try {
      return executor.invokeAny(
          wrappings.stream()
              .<Callable<byte[]>>map(
                  wrapping ->
                      () -> {
                        try {
                          byte[] key = requestKey(wrapping);
                          logger.info("Opened a wrapped keyset with {}", wrapping.kms());
                          return key;
                        } catch (RuntimeException e) {
                          failures.add(String.valueOf(e.getMessage()));
                          throw e;
                        }
                      })
              .toList());
    } catch (ExecutionException _) {
      String message = "no key service has opened the keyset: " + String.join("; ", failures);
      RECENT_FAILURES.put(wrappings, message);
      throw new KeyServiceException(message);
    } catch (InterruptedException _) {
      // Other threads wait for this result, and they were not interrupted.
      Thread.currentThread().interrupt();
      throw new KeyServiceException("the request to the key services was interrupted");
    } finally {
      executor.shutdownNow();
    }
  }

  private static byte[] requestKey(Wrapping wrapping) {
    return findService(wrapping.kms()).decryptSecret(wrapping.kms(), wrapping.ciphertext());
  }

  /** The message omits {@code uri}, because a malformed one may contain a token. */
  @CanIgnoreReturnValue
  private static KeyService findService(String uri) {
    return SERVICES.stream()
        .filter(service -> service.acceptsUri(uri))
        .findFirst()
        .orElseThrow(
            () ->
                new InvalidInputException(
                    "the URI of a key service must be "
                        + SERVICES.stream()
                            .map(KeyService::getUriSyntax)
                            .collect(joining(" or "))));
  }
}

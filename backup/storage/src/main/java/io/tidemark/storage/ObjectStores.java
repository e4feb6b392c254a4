package io.tidemark.storage;

import io.tidemark.api.InvalidInputException;
import io.tidemark.storage.StorageBackends.Location;
import java.time.Instant;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Opens the {@link ObjectStore} for a storage URL. Opening sends no request. */
public final class ObjectStores {
  /** The last segment of a checkpoint's name. S3 locks most of its versions only briefly. */
  public static final String CHECKPOINT_NAME = "checkpoint.json";

  /** How many concurrent requests a store sends without a wait for a connection. */
  public static final int MAX_CONNECTIONS = 256;

  private static final String AS_OF_QUERY = "?as-of=";
  private static final Pattern AS_OF_URL =
      Pattern.compile("(?<url>(?!file:).*)" + Pattern.quote(AS_OF_QUERY) + "(?<millis>\\d{1,18})");

  private ObjectStores() {}

  /** Opens {@code url} with the process's standard configuration. */
  public static ObjectStore open(String url) {
    return open(url, null);
  }

  /** Opens {@code url} with {@code settings}, or with the standard configuration if null. */
  public static ObjectStore open(String url, @Nullable S3Settings settings) {
    return openWithOptions(url, new StorageOptions(settings, null, false));
  }

  /**
   * As {@link #open(String)}, for a process that acknowledges commands from its reads of a
   * checkpoint. Those return only durable versions.
   */
  public static ObjectStore openWithDurableReads(String url) {
    return openWithOptions(url, new StorageOptions(null, null, true));
  }

  /** Opens {@code url} with the settings of the profile {@code profileName}. */
  public static ObjectStore openWithProfile(String url, String profileName) {
    return openWithOptions(url, new StorageOptions(null, profileName, false));
  }

  /**
   * Opens the locks at {@code url} with the profile {@code profileName}, or else with the standard
   * configuration. Returns empty if its back end has no locks.
   */
  public static Optional<ObjectLocks> openLocks(String url, Optional<String> profileName) {
    Location location = StorageBackends.resolveUrl(url);
    return location
        .backend()
        .openLocks(
            location.url(),
            location.applyProfile(new StorageOptions(null, profileName.orElse(null), false)));
  }

  /** Initializes the libraries of every back end. */
  public static void preloadLibraries() {
    StorageBackends.BACKENDS.forEach(StorageBackend::preloadLibraries);
  }

  /** Returns a URL that opens the versioned bucket at {@code url} as it was at {@code time}. */
  public static String formatUrlAsOf(String url, Instant time) {
    if (StorageUrl.parse(url) instanceof StorageUrl.Directory) {
      throw new InvalidInputException(
          "--as-of needs a versioned bucket, but '%s' is a directory".formatted(url));
    }
    return url + AS_OF_QUERY + time.toEpochMilli();
  }

  private static ObjectStore openWithOptions(String url, StorageOptions options) {
    Matcher asOf = AS_OF_URL.matcher(url);
    if (asOf.matches()) {
      Location location = StorageBackends.resolveUrl(asOf.group("url"));
      Instant time = Instant.ofEpochMilli(Long.parseLong(asOf.group("millis")));
      return location.backend().openStoreAsOf(location.url(), time, location.applyProfile(options));
    }
    Location location = StorageBackends.resolveUrl(url);
    return location.backend().openStore(location.url(), location.applyProfile(options));
  }
}

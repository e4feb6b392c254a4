package io.tidemark.storage;

import static com.google.common.collect.ImmutableList.toImmutableList;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.ImmutableList;
import io.tidemark.api.InvalidInputException;
import java.util.Comparator;
import java.util.ServiceLoader;

/** The back ends on the class path. */
final class StorageBackends {
  static final ImmutableList<StorageBackend> BACKENDS =
      ServiceLoader.load(StorageBackend.class, StorageBackend.class.getClassLoader()).stream()
          .map(ServiceLoader.Provider::get)
          .sorted(Comparator.comparing(StorageBackend::getUrlSyntax).reversed())
          .collect(toImmutableList());

  /** A parsed URL, and the back end that serves it. */
  record Location(StorageBackend backend, StorageUrl url) {}

  private StorageBackends() {}

  static Location resolveUrl(String url) {
    for (StorageBackend backend : BACKENDS) {
      StorageUrl parsedUrl = backend.parseUrl(url).orElse(null);
      if (parsedUrl != null) {
        return new Location(backend, parsedUrl);
      }
    }
    if (url.contains("@") || url.contains("?")) {
      // The URL is omitted from the message because it may contain a secret.
      throw new InvalidInputException(
          "storage URL must not contain credentials or a query; use the standard AWS configuration");
    }
    throw new InvalidInputException(
        "storage URL must be %s: '%s'"
            .formatted(
                BACKENDS.stream().map(StorageBackend::getUrlSyntax).collect(joining(" or ")), url));
  }
}

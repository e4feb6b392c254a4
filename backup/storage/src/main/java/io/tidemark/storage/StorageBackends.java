package io.tidemark.storage;

import static com.google.common.collect.ImmutableList.toImmutableList;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.ImmutableList;
import io.tidemark.api.InvalidInputException;
import java.util.Comparator;
import java.util.ServiceLoader;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The back ends on the class path. */
final class StorageBackends {
  static final ImmutableList<StorageBackend> BACKENDS =
      ServiceLoader.load(StorageBackend.class, StorageBackend.class.getClassLoader()).stream()
          .map(ServiceLoader.Provider::get)
          .sorted(Comparator.comparing(StorageBackend::getUrlSyntax).reversed())
          .collect(toImmutableList());

  private static final Pattern PROFILE_URL =
      Pattern.compile("(?<location>s3://[^?]*)\\?profile=(?<name>[A-Za-z0-9_.+-]{1,128})");

  /** A parsed URL, the back end that serves it, and the profile in its query. */
  record Location(StorageBackend backend, StorageUrl url, @Nullable String profileName) {
    /** Returns {@code options} with this URL's profile, if it has one. */
    StorageOptions applyProfile(StorageOptions options) {
      if (profileName == null) {
        return options;
      }
      if (options.profileName() != null && !options.profileName().equals(profileName)) {
        throw new InvalidInputException(
            "the storage URL names the profile '%s', but an option names '%s'; omit one of them"
                .formatted(profileName, options.profileName()));
      }
      return new StorageOptions(
          null, profileName, /* inheritsEndpoint= */ false, options.requiresDurableReads());
    }
  }

  private StorageBackends() {}

  static Location resolveUrl(String url) {
    Matcher matcher = PROFILE_URL.matcher(url);
    String profileName = matcher.matches() ? matcher.group("name") : null;
    String location = profileName == null ? url : matcher.group("location");
    for (StorageBackend backend : BACKENDS) {
      StorageUrl parsedUrl = backend.parseUrl(location).orElse(null);
      if (parsedUrl != null) {
        return new Location(backend, parsedUrl, profileName);
      }
    }
    if (location.contains("@") || location.contains("?")) {
      // The URL is omitted from the message because it may contain a secret.
      throw new InvalidInputException(
          "storage URL must not contain credentials or a query, except s3://BUCKET/PREFIX?profile=NAME; use the cloud's standard configuration");
    }
    throw new InvalidInputException(
        "storage URL must be %s: '%s'"
            .formatted(
                BACKENDS.stream().map(StorageBackend::getUrlSyntax).collect(joining(" or ")), url));
  }
}

package io.tidemark.storage;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.tidemark.api.InvalidInputException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * The location of backups, such as {@code s3://BUCKET/PREFIX} or {@code file:///DIRECTORY}. The
 * query {@code ?profile=NAME} is no part of it, because two profiles can lead to one bucket.
 */
public sealed interface StorageUrl {
  /** A location in a bucket. {@code prefix} is empty or ends with {@code /}. */
  record Bucket(String scheme, String bucket, String prefix) implements StorageUrl {
    /** Returns empty unless {@code url} is {@code scheme://BUCKET/PREFIX}, without a query. */
    public static Optional<Bucket> parseUrl(String scheme, String url) {
      String start = scheme + "://";
      if (!url.startsWith(start) || url.contains("@") || url.contains("?")) {
        return Optional.empty();
      }
      List<String> parts = Splitter.on('/').splitToList(url.substring(start.length()));
      if (parts.contains("..") || parts.contains(".")) {
        return Optional.empty();
      }
      String prefix =
          parts.stream()
              .skip(1)
              .filter(part -> !part.isEmpty())
              .map(part -> part + "/")
              .collect(Collectors.joining());
      return Optional.of(new Bucket(scheme, parts.getFirst(), prefix));
    }
  }

  /** An absolute directory, which must be the same file system for every process that uses it. */
  record Directory(Path path) implements StorageUrl {}

  /**
   * Checks the URL of a new task. Existing backups stay readable at a URL that this refuses.
   *
   * @throws InvalidInputException if it is malformed, or has white space that is easily overlooked
   */
  static void checkNewUrl(String url) {
    var _ = parse(url);
    CharMatcher invisible = CharMatcher.whitespace().or(CharMatcher.javaIsoControl());
    if (Splitter.on(CharMatcher.anyOf("/?"))
        .splitToStream(url)
        .anyMatch(part -> !invisible.trimFrom(part).equals(part))) {
      throw new InvalidInputException(
          "storage URL '%s' has white space at the start or end of a path component"
              .formatted(url));
    }
  }

  /** Parses {@code url}, taking its path literally: percent escapes are not decoded. */
  static StorageUrl parse(String url) {
    return StorageBackends.resolveUrl(url).url();
  }
}

package io.tidemark.archive.storage;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.tidemark.api.InvalidInputException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/** The location of backups: {@code s3://BUCKET/PREFIX} or {@code file:///DIRECTORY}. */
public sealed interface StorageUrl {
  /** A location in a bucket. {@code prefix} is empty or ends with {@code /}. */
  record S3(String bucket, String prefix) implements StorageUrl {}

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
    if (Splitter.on('/')
        .splitToStream(url)
        .anyMatch(part -> !invisible.trimFrom(part).equals(part))) {
      throw new InvalidInputException(
          "storage URL '%s' has white space at the start or end of a path component"
              .formatted(url));
    }
  }

  /** Parses {@code url}, taking its path literally: percent escapes are not decoded. */
  static StorageUrl parse(String url) {
    if (url.startsWith("file:///") && url.indexOf('\0') < 0) {
      return new Directory(Path.of(url.substring("file://".length())).normalize());
    }
    if (url.contains("@") || url.contains("?")) {
      // The URL is omitted from the message because it may contain a secret.
      throw new InvalidInputException(
          "storage URL must not contain credentials or a query; use the standard AWS configuration");
    }
    if (url.startsWith("s3://")) {
      List<String> parts = Splitter.on('/').splitToList(url.substring("s3://".length()));
      if (parts.getFirst().endsWith("--x-s3")) {
        throw new InvalidInputException(
            "storage URL '%s' names an S3 directory bucket, which does not list objects in order; use a general purpose bucket"
                .formatted(url));
      }
      if (parts.getFirst().matches("[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]")
          && !parts.contains("..")
          && !parts.contains(".")) {
        return new S3(
            parts.getFirst(),
            parts.stream()
                .skip(1)
                .filter(part -> !part.isEmpty())
                .map(part -> part + "/")
                .collect(Collectors.joining()));
      }
    }
    throw new InvalidInputException(
        "storage URL must be s3://BUCKET/PREFIX or file:///DIRECTORY: '" + url + "'");
  }
}

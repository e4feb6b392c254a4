package io.tidemark.archive.storage;

import io.tidemark.api.InvalidInputException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.S3Client;

/** Opens the {@link ObjectStore} for a storage URL. Opening sends no request. */
public final class ObjectStores {
  /** The last segment of a checkpoint's name. S3 locks most of its versions only briefly. */
  public static final String CHECKPOINT_NAME = "checkpoint.json";

  private static final String AS_OF_QUERY = "?as-of=";
  private static final Pattern AS_OF_URL =
      Pattern.compile("(?<url>s3://.*)" + Pattern.quote(AS_OF_QUERY) + "(?<millis>\\d{1,18})");

  private ObjectStores() {}

  /** Opens {@code url} with the process's standard AWS configuration. */
  public static ObjectStore open(String url) {
    return open(url, null);
  }

  /** Opens {@code url} with {@code settings}, or with the standard AWS configuration if null. */
  public static ObjectStore open(String url, @Nullable S3Settings settings) {
    return openWithClient(url, () -> S3Clients.createClient(settings));
  }

  /**
   * As {@link #open(String)}, for a process that acknowledges commands from its reads of a
   * checkpoint. Those return only durable versions.
   */
  public static ObjectStore openWithDurableReads(String url) {
    ObjectStore store = open(url);
    if (store instanceof FileObjectStore files) {
      files.enableCheckpointSync();
    }
    return store;
  }

  /** Opens {@code url} with the settings of the AWS profile {@code profileName}. */
  public static ObjectStore openWithProfile(String url, String profileName) {
    return openWithClient(url, () -> S3Clients.createProfileClient(profileName));
  }

  /**
   * Returns a URL that opens the versioned bucket at {@code url} read-only, as it was at {@code
   * time}. A process of release 0.4.0 refuses such a URL, and so never reads the current objects.
   */
  public static String formatUrlAsOf(String url, Instant time) {
    if (!(StorageUrl.parse(url) instanceof StorageUrl.S3)) {
      throw new InvalidInputException(
          "--as-of needs a versioned bucket, but '%s' is a directory".formatted(url));
    }
    return url + AS_OF_QUERY + time.toEpochMilli();
  }

  private static ObjectStore openWithClient(String url, Supplier<S3Client> createClient) {
    Matcher asOf = AS_OF_URL.matcher(url);
    boolean isView = asOf.matches();
    return switch (StorageUrl.parse(isView ? asOf.group("url") : url)) {
      case StorageUrl.Directory(Path path) -> new FileObjectStore(path);
      case StorageUrl.S3(String bucket, String prefix) -> {
        var store = new S3ObjectStore(createClient.get(), bucket, prefix);
        yield isView
            ? new S3VersionView(store, Instant.ofEpochMilli(Long.parseLong(asOf.group("millis"))))
            : store;
      }
    };
  }
}

package io.tidemark.archive.storage;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Opens the {@link ObjectStore} for a storage URL. Opening sends no request. */
public final class ObjectStores {
  private ObjectStores() {}

  /** Opens {@code url} with the process's standard AWS configuration. */
  public static ObjectStore open(String url) {
    return open(url, null);
  }

  /** Opens {@code url} with {@code settings}, or with the standard AWS configuration if null. */
  public static ObjectStore open(String url, @Nullable S3Settings settings) {
    return switch (StorageUrl.parse(url)) {
      case StorageUrl.Directory(Path path) -> new FileObjectStore(path);
      case StorageUrl.S3(String bucket, String prefix) ->
          new S3ObjectStore(S3Clients.createClient(settings), bucket, prefix);
    };
  }
}

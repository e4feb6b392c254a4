package io.tidemark.storage.s3;

import io.tidemark.api.InvalidInputException;
import io.tidemark.storage.ObjectLocks;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ReadOnlyObjectStore;
import io.tidemark.storage.StorageBackend;
import io.tidemark.storage.StorageOptions;
import io.tidemark.storage.StorageUrl;
import io.tidemark.storage.StorageUrl.Bucket;
import java.time.Instant;
import java.util.Optional;

/** Amazon S3 and compatible servers. */
public final class S3Backend implements StorageBackend {
  @Override
  public String getUrlSyntax() {
    return "s3://BUCKET/PREFIX";
  }

  @Override
  public Optional<StorageUrl> parseUrl(String url) {
    Bucket location = Bucket.parseUrl("s3", url).orElse(null);
    if (location == null || !location.bucket().matches("[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]")) {
      return Optional.empty();
    }
    if (location.bucket().endsWith("--x-s3") || location.bucket().endsWith("--xa-s3")) {
      throw new InvalidInputException(
          "storage URL '%s' names an S3 directory bucket or its access point, which does not list objects in order; use a general purpose bucket"
              .formatted(url));
    }
    return Optional.of(location);
  }

  @Override
  public ObjectStore openStore(StorageUrl url, StorageOptions options) {
    return openBucket((Bucket) url, options);
  }

  @Override
  public ReadOnlyObjectStore openStoreAsOf(StorageUrl url, Instant time, StorageOptions options) {
    return new S3VersionView(openBucket((Bucket) url, options), time);
  }

  @Override
  public Optional<ObjectLocks> openLocks(StorageUrl url, StorageOptions options) {
    return Optional.of(new S3ObjectLocks(S3Clients.createClientWithOptions(options), (Bucket) url));
  }

  @Override
  public void preloadLibraries() {
    S3WarmUp.runRequests();
  }

  private static S3ObjectStore openBucket(Bucket url, StorageOptions options) {
    return new S3ObjectStore(
        S3Clients.createClientWithOptions(options), url.bucket(), url.prefix());
  }
}

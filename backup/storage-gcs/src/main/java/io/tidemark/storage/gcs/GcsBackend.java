package io.tidemark.storage.gcs;

import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.StorageBackend;
import io.tidemark.storage.StorageOptions;
import io.tidemark.storage.StorageUrl;
import io.tidemark.storage.StorageUrl.Bucket;
import io.tidemark.storage.rest.RestObjectStore;
import java.util.Optional;

/** Google Cloud Storage, through its JSON API. Its S3 interface ignores conditions on writes. */
public final class GcsBackend implements StorageBackend {
  @Override
  public String getUrlSyntax() {
    return "gs://BUCKET/PREFIX";
  }

  @Override
  public Optional<StorageUrl> parseUrl(String url) {
    return Bucket.parseUrl("gs", url)
        .filter(location -> location.bucket().matches("[a-z0-9][a-z0-9._-]{1,220}[a-z0-9]"))
        .map(StorageUrl.class::cast);
  }

  @Override
  public ObjectStore openStore(StorageUrl url, StorageOptions options) {
    var location = (Bucket) url;
    return new RestObjectStore(
        new JsonApi(GcsService.readEnvironment(System.getenv()), location.bucket()), location);
  }
}

package io.tidemark.storage.azure;

import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.StorageBackend;
import io.tidemark.storage.StorageOptions;
import io.tidemark.storage.StorageUrl;
import io.tidemark.storage.StorageUrl.Bucket;
import io.tidemark.storage.rest.RestObjectStore;
import java.util.Map;
import java.util.Optional;

/** Azure Blob Storage, with a flat namespace. */
public final class AzureBackend implements StorageBackend {
  @Override
  public String getUrlSyntax() {
    return "azure://CONTAINER/PREFIX";
  }

  /** The service would replace a backslash by a slash, and then list other names. */
  @Override
  public Optional<StorageUrl> parseUrl(String url) {
    return Bucket.parseUrl("azure", url)
        .filter(location -> location.bucket().matches("[a-z0-9][a-z0-9-]{1,61}[a-z0-9]"))
        .filter(location -> !location.prefix().contains("\\"))
        .map(StorageUrl.class::cast);
  }

  @Override
  public ObjectStore openStore(StorageUrl url, StorageOptions options) {
    return openContainer((Bucket) url, System.getenv());
  }

  static ObjectStore openContainer(Bucket url, Map<String, String> environment) {
    return new RestObjectStore(
        new BlobApi(AzureAccount.readEnvironment(environment), url.bucket()), url);
  }
}

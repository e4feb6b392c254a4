package io.tidemark.stripedstorage;

import com.google.common.base.Splitter;
import io.tidemark.api.InvalidInputException;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import io.tidemark.storage.S3Settings;
import io.tidemark.storage.StorageBackend;
import io.tidemark.storage.StorageOptions;
import io.tidemark.storage.StorageUrl;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Opens {@code striped://BUCKET/PREFIX} on the S3 servers in {@code TIDEMARK_STRIPED_ENDPOINTS}, a
 * comma-separated list of URLs. Every process must have the same list, and every server the bucket
 * and the credentials of the AWS variables.
 */
public final class StripedBackend implements StorageBackend {
  private static final String ENDPOINTS_VARIABLE = "TIDEMARK_STRIPED_ENDPOINTS";

  @Override
  public String getUrlSyntax() {
    return "striped://BUCKET/PREFIX";
  }

  @Override
  public Optional<StorageUrl> parseUrl(String url) {
    return StorageUrl.Bucket.parseUrl("striped", url).map(StorageUrl.class::cast);
  }

  @Override
  public ObjectStore openStore(StorageUrl url, StorageOptions options) {
    String endpoints = System.getenv(ENDPOINTS_VARIABLE);
    if (endpoints == null || endpoints.isBlank()) {
      throw new InvalidInputException("environment variable " + ENDPOINTS_VARIABLE + " is not set");
    }
    var bucket = (StorageUrl.Bucket) url;
    String location = "://%s/%s".formatted(bucket.bucket(), bucket.prefix());
    return new StripedObjectStore(
        "striped" + location,
        Splitter.on(',')
            .splitToStream(endpoints)
            .<Supplier<ObjectStore>>map(
                endpoint -> () -> ObjectStores.open("s3" + location, createSettings(endpoint)))
            .toList());
  }

  private static S3Settings createSettings(String endpoint) {
    Map<String, String> environment = new HashMap<>(System.getenv());
    environment.put("AWS_ENDPOINT_URL", endpoint);
    return S3Settings.fromEnvironment(environment);
  }
}

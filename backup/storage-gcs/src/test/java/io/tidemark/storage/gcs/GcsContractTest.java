package io.tidemark.storage.gcs;

import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStoreContract;
import io.tidemark.storage.StorageUrl.Bucket;
import io.tidemark.storage.rest.RestObjectStore;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;

/** The contract writes one name many times a second, so this server does not throttle. */
class GcsContractTest extends ObjectStoreContract {
  @AutoClose private final FakeGcsServer server = new FakeGcsServer(Duration.ZERO);

  GcsContractTest() throws IOException {}

  @Override
  protected ObjectStore openStore() {
    return new RestObjectStore(
        new JsonApi(GcsService.readEnvironment(server.getEnvironment()), FakeGcsServer.BUCKET),
        new Bucket("gs", FakeGcsServer.BUCKET, "a b+é&%/"));
  }
}

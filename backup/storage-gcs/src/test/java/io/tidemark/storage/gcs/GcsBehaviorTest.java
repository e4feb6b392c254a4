package io.tidemark.storage.gcs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.auth.oauth2.ServiceAccountCredentials;
import io.tidemark.runtime.HttpEndpoint;
import io.tidemark.storage.ConditionalWriteProbe;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.StorageAccessException;
import io.tidemark.storage.StorageUrl.Bucket;
import io.tidemark.storage.WriteResult;
import io.tidemark.storage.gcs.FakeGcsServer.Fault;
import io.tidemark.storage.rest.RestObjectStore;
import java.io.IOException;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The limit of one write a second to a name, failures and credentials. */
class GcsBehaviorTest {
  private static final byte[] CONTENT = {1, 2, 3};

  @AutoClose private final FakeGcsServer server = new FakeGcsServer(Duration.ofSeconds(1));
  private final GcsService emulator = GcsService.readEnvironment(server.getEnvironment());
  private final ObjectStore store = openStore(emulator, FakeGcsServer.BUCKET);

  GcsBehaviorTest() throws IOException {}

  private static ObjectStore openStore(GcsService service, String bucket) {
    return new RestObjectStore(new JsonApi(service, bucket), new Bucket("gs", bucket, ""));
  }

  @Test
  void probeIsNeverThrottled() {
    assertThat(ConditionalWriteProbe.checkStorage(store, "task/")).isEmpty();

    assertThat(server.getThrottledUploadCount()).isZero();
    assertThat(store.listObjects("")).isEmpty();
  }

  @Test
  void throttledReplacementIsSentAgain() {
    var created = (WriteResult.Accepted) store.createObject("a", CONTENT);

    assertThat(store.replaceObject("a", new byte[] {4}, created.etag()))
        .isInstanceOf(WriteResult.Accepted.class);
    assertThat(store.replaceObject("a", new byte[] {5}, created.etag()))
        .isEqualTo(new WriteResult.Rejected());
    assertThat(store.replaceObject("missing", CONTENT, created.etag()))
        .isEqualTo(new WriteResult.Rejected());
    assertThat(store.getObject("a").orElseThrow().content()).containsExactly(4);
  }

  @Test
  void failedWriteHasAnUnknownOutcomeAndIsSentOnce() {
    for (Fault fault : List.of(Fault.REFUSE, Fault.LOSE_RESPONSE, Fault.DAMAGE_CONTENT)) {
      var requestCount = new AtomicInteger();
      server.setFaults(_ -> requestCount.getAndIncrement() == 0 ? fault : Fault.NONE);

      assertThat(store.createObject(fault.name(), CONTENT)).isInstanceOf(WriteResult.Unknown.class);
      assertThat(requestCount).hasValue(1);
      assertThat(store.containsObject(fault.name())).isEqualTo(fault == Fault.LOSE_RESPONSE);
    }
  }

  @Test
  void hungWriteTimesOut() {
    var release = new Semaphore(0);
    server.setFaults(
        _ -> {
          release.acquireUninterruptibly();
          return Fault.REFUSE;
        });

    WriteResult result = store.createObject("a", CONTENT);

    release.release();
    assertThat(((WriteResult.Unknown) result).cause()).hasMessageContaining("no progress");
  }

  @Test
  void emptyEmulatorVariableDoesNotSelectTheRealService() {
    assertThatThrownBy(() -> GcsService.readEnvironment(Map.of("STORAGE_EMULATOR_HOST", "")))
        .isInstanceOf(StorageAccessException.class)
        .hasMessageContaining("STORAGE_EMULATOR_HOST");
  }

  @Test
  void missingBucketIsNoMissingObject() {
    ObjectStore missing = openStore(emulator, "missing");
    List<Runnable> calls =
        List.of(
            () -> assertThat(missing.getObject("a")).isNotNull(),
            () -> assertThat(missing.containsObject("a")).isFalse(),
            () -> assertThat(missing.createObject("a", CONTENT)).isNotNull(),
            () -> assertThat(missing.listDirectories("")).isNotNull(),
            () -> missing.deleteObjects(List.of("a")));

    calls.forEach(
        call ->
            assertThatThrownBy(call::run)
                .isInstanceOf(StorageAccessException.class)
                .hasMessageContainingAll("gs://missing/", "bucket does not exist"));
  }

  @Test
  void serviceAccountFetchesOneTokenForAllRequests() throws GeneralSecurityException {
    var tokenCount = new AtomicInteger();
    ObjectStore authorized = openWithServiceAccount(200, tokenCount);
    List<String> authorizations = new CopyOnWriteArrayList<>();
    server.setFaults(
        exchange -> {
          authorizations.add(exchange.getRequestHeaders().getFirst("Authorization"));
          return Fault.NONE;
        });

    authorized.putImmutable("a", CONTENT);

    assertThat(authorized.containsObject("a")).isTrue();
    assertThat(authorizations).containsExactly("Bearer token", "Bearer token");
    assertThat(tokenCount).hasValue(1);
  }

  @Test
  void refusedServiceAccountNeedsAnOperator() throws GeneralSecurityException {
    ObjectStore refused = openWithServiceAccount(400, new AtomicInteger());

    assertThatThrownBy(() -> refused.getObject("a"))
        .isInstanceOf(StorageAccessException.class)
        .hasMessageContaining("cannot get an access token");
  }

  private ObjectStore openWithServiceAccount(int tokenStatusCode, AtomicInteger tokenCount)
      throws GeneralSecurityException {
    server
        .getHttpServer()
        .createContext(
            "/token",
            exchange -> {
              tokenCount.incrementAndGet();
              exchange.getRequestBody().readAllBytes();
              byte[] body = "{\"access_token\": \"token\", \"expires_in\": 3600}".getBytes(UTF_8);
              HttpEndpoint.sendResponse(exchange, tokenStatusCode, "application/json", body);
            });
    ServiceAccountCredentials credentials =
        ServiceAccountCredentials.newBuilder()
            .setClientEmail("backup@project.invalid")
            .setPrivateKey(KeyPairGenerator.getInstance("RSA").generateKeyPair().getPrivate())
            .setTokenServerUri(URI.create(emulator.endpoint() + "/token"))
            .build();
    return openStore(
        new GcsService(emulator.endpoint(), GcsService.createSigner(() -> credentials)),
        FakeGcsServer.BUCKET);
  }
}

package io.tidemark.storage.azure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import io.tidemark.storage.ConditionalWriteProbe;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStoreContract;
import io.tidemark.storage.ObjectSummary;
import io.tidemark.storage.StorageAccessException;
import io.tidemark.storage.StorageUrl.Bucket;
import io.tidemark.storage.WriteResult;
import io.tidemark.storage.rest.RestRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Azurite verifies each signature and checksum, and ignores {@code startFrom}. */
class AzuriteStoreTest extends ObjectStoreContract {
  private static final String CONTAINER = "backups";
  private static final byte[] CONTENT = {1, 2, 3};

  private static AzuriteServer server;

  private final String prefix = UUID.randomUUID() + "/";

  @BeforeAll
  static void startServer(@TempDir Path directory) throws Exception {
    server = new AzuriteServer(directory);
    server.createContainer(CONTAINER);
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @Override
  protected ObjectStore openStore() {
    return openStore(CONTAINER, server.getEnvironment());
  }

  private ObjectStore openStore(String container, Map<String, String> environment) {
    return AzureBackend.openContainer(new Bucket("azure", container, prefix), environment);
  }

  private ObjectStore openWithCredential(String fields) {
    return openStore(
        CONTAINER,
        Map.of(
            "AZURE_STORAGE_CONNECTION_STRING",
            "BlobEndpoint=" + server.getEndpoint() + ";" + fields));
  }

  @Test
  void rejectsASecondCreationAndTheReplacementOfAMissingObject() {
    ObjectStore store = openStore();
    var accepted = (WriteResult.Accepted) store.createObject("a", CONTENT);

    assertThat(store.createObject("a", new byte[1])).isEqualTo(new WriteResult.Rejected());
    assertThat(store.replaceObject("b", CONTENT, accepted.etag()))
        .isEqualTo(new WriteResult.Rejected());
    assertThat(store.listObjects("").map(ObjectSummary::name)).containsExactly("a");
  }

  @Test
  void storesEmptyAndLargeObjectsUnderNamesThatNeedEscapes() {
    ObjectStore store = openStore();
    String directory = "a b+c&d=é%2F?#<x>/";
    byte[] large = new byte[5 << 20];
    new Random(1).nextBytes(large);
    store.putImmutable(directory + "empty", new byte[0]);
    store.putImmutable(directory + "large", large);

    assertThat(store.getObject(directory + "empty").orElseThrow().content()).isEmpty();
    assertThat(store.containsObject(directory + "empty")).isTrue();
    assertThat(store.getRange(directory + "large", 0, 6 << 20).orElseThrow()).isEqualTo(large);
    assertThat(store.listObjects(directory, directory + "empty").map(ObjectSummary::name))
        .containsExactly(directory + "large");
  }

  @Test
  void missingContainerAndWrongKeyAreNoMissingObject() {
    for (ObjectStore store :
        List.of(
            openStore("missing", server.getEnvironment()),
            openWithCredential("AccountName=tidemark;AccountKey=d3Jvbmc="))) {
      List<Runnable> calls =
          List.of(
              () -> assertThat(store.getObject("a")).isNotNull(),
              () -> assertThat(store.containsObject("a")).isFalse(),
              () -> assertThat(store.createObject("a", CONTENT)).isNotNull(),
              () -> assertThat(store.listDirectories("")).isNotNull(),
              () -> store.deleteObjects(List.of("a")));
      calls.forEach(
          call ->
              assertThatThrownBy(call::run)
                  .isInstanceOf(StorageAccessException.class)
                  .hasMessageContaining(store.getUrl()));
      assertThat(store.readTime("")).isPresent();
    }
  }

  @Test
  void leaseIsNoFalseCondition() throws IOException, InterruptedException {
    ObjectStore store = openStore();
    var accepted = (WriteResult.Accepted) store.createObject("a", CONTENT);
    server.sendRequest(
        CONTAINER,
        prefix + "a",
        Map.of("comp", "lease"),
        Map.of("x-ms-lease-action", "acquire", "x-ms-lease-duration", "-1"));

    assertThatThrownBy(() -> store.replaceObject("a", CONTENT, accepted.etag()))
        .isInstanceOf(StorageAccessException.class)
        .hasMessageContaining("LeaseIdMissing");
  }

  @Test
  void sharedAccessSignatureGrantsItsPermissionsAndStaysOutOfErrors() {
    ObjectStore writer = openWithCredential("SharedAccessSignature=?" + createToken("rcwdl"));
    ObjectStore reader = openWithCredential("SharedAccessSignature=" + createToken("rl"));

    ConditionalWriteProbe.checkStorage(writer, "task/");
    writer.putImmutable("a", CONTENT);

    assertThat(reader.getObject("a").orElseThrow().content()).isEqualTo(CONTENT);
    assertThatThrownBy(() -> reader.createObject("b", CONTENT))
        .isInstanceOf(StorageAccessException.class)
        .hasMessageContaining("AuthorizationPermissionMismatch")
        .hasMessageNotContaining("sig=");
  }

  /** Returns an account SAS. */
  private static String createToken(String permissions) {
    String expiry = "2999-01-01T00:00:00Z";
    String version = "2019-12-12";
    String text =
        String.join(
            "\n",
            AzuriteServer.ACCOUNT_NAME,
            permissions,
            "b",
            "sco",
            "",
            expiry,
            "",
            "",
            version,
            "");
    byte[] signature =
        Hashing.hmacSha256(Base64.getDecoder().decode(server.getAccountKey()))
            .hashString(text, UTF_8)
            .asBytes();
    return RestRequest.formatQuery(
        Map.of(
            "sv",
            version,
            "ss",
            "b",
            "srt",
            "sco",
            "sp",
            permissions,
            "se",
            expiry,
            "sig",
            Base64.getEncoder().encodeToString(signature)));
  }
}

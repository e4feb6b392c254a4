package io.tidemark.kms;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.tidemark.archive.encryption.KeyServiceException;
import io.tidemark.runtime.HttpEndpoint;
import io.tidemark.runtime.text.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import tools.jackson.databind.JsonNode;

/** The SDK's requests to a mock that sends the documented responses of AWS KMS. */
class AwsKeyServiceTest {
  private static final String ARN =
      "arn:aws:kms:eu-west-1:111122223333:key/1234abcd-12ab-34cd-56ef-1234567890ab";
  private static final String KEY_URI = "aws-kms://" + ARN;

  private record Request(String target, String authorization, JsonNode body) {}

  private final List<Request> requests = new CopyOnWriteArrayList<>();
  private volatile int statusCode = 200;
  private volatile String responseBody = "{}";
  private HttpServer server;
  private AwsKeyService service;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getByName("127.0.0.1"), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          requests.add(
              new Request(
                  exchange.getRequestHeaders().getFirst("X-Amz-Target"),
                  exchange.getRequestHeaders().getFirst("Authorization"),
                  Json.MAPPER.readTree(exchange.getRequestBody().readAllBytes())));
          HttpEndpoint.sendResponse(
              exchange, statusCode, "application/x-amz-json-1.1", responseBody.getBytes(UTF_8));
        });
    server.start();
    service =
        new AwsKeyService(
            builder ->
                builder
                    .endpointOverride(
                        URI.create("http://127.0.0.1:" + server.getAddress().getPort()))
                    .credentialsProvider(
                        StaticCredentialsProvider.create(
                            AwsBasicCredentials.create("id", "secret"))));
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void namesTheKeyItsRegionAndTheContextInBothRequests() {
    responseBody = "{\"CiphertextBlob\": \"CQkJ\", \"Plaintext\": \"AQID\"}";

    String ciphertext = service.encryptSecret(KEY_URI, new byte[] {1, 2, 3});

    assertThat(service.decryptSecret(KEY_URI, ciphertext)).containsExactly(1, 2, 3);
    assertThat(requests)
        .extracting(Request::target)
        .containsExactly("TrentService.Encrypt", "TrentService.Decrypt");
    assertThat(requests.getFirst().body().path("Plaintext").asString()).isEqualTo("AQID");
    assertThat(requests.getLast().body().path("CiphertextBlob").asString()).isEqualTo("CQkJ");
    for (Request request : requests) {
      assertThat(request.authorization()).contains("/eu-west-1/kms/");
      assertThat(request.body().path("KeyId").asString()).isEqualTo(ARN);
      assertThat(request.body().at("/EncryptionContext/tidemark").asString()).isEqualTo("keyset");
    }
  }

  @Test
  void emptyResponseAndDisabledKeyAreFailuresOfTheService() {
    assertThatThrownBy(() -> service.decryptSecret(KEY_URI, "CQkJ"))
        .isInstanceOf(KeyServiceException.class);

    statusCode = 400;
    responseBody = "{\"__type\": \"DisabledException\", \"message\": \"the key is disabled\"}";
    assertThatThrownBy(() -> service.decryptSecret(KEY_URI, "CQkJ"))
        .isInstanceOf(KeyServiceException.class)
        .hasMessageContainingAll(ARN, "the key is disabled");
  }

  @Test
  void refusesAnAlias() {
    assertThat(service.acceptsUri("aws-kms://arn:aws:kms:eu-west-1:111122223333:alias/a"))
        .isFalse();
    assertThat(service.acceptsUri(KEY_URI)).isTrue();
  }
}

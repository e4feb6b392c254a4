package io.tidemark.storage.s3;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import io.tidemark.storage.S3Settings;
import io.tidemark.storage.WriteResult;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;

/** A slow transfer here takes at least 1.6 idle timeouts. */
@Timeout(60)
class SlowTransferTest {
  private static final int CHUNK_BYTES = 1 << 20;
  private static final int CHUNK_COUNT = 64;
  private static final int BODY_BYTES = CHUNK_COUNT * CHUNK_BYTES;
  private static final Duration CHUNK_INTERVAL = Duration.ofMillis(50);

  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());

  @AutoClose
  private final SdkHttpClient client =
      new IdleTimeoutHttpClient(Apache5HttpClient.create(), _ -> Duration.ofSeconds(2));

  SlowTransferTest() throws IOException {}

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void slowUploadCompletes() throws IOException {
    startServer(
        exchange -> {
          while (exchange.getRequestBody().readNBytes(CHUNK_BYTES).length > 0) {
            sleepUninterruptibly(CHUNK_INTERVAL);
          }
          exchange.sendResponseHeaders(204, -1);
        });
    assertThat(sendUpload().httpResponse().statusCode()).isEqualTo(204);
  }

  @Test
  void stalledUploadTimesOut() {
    startServer(exchange -> exchange.getRequestBody().readNBytes(CHUNK_BYTES));
    assertThatThrownBy(this::sendUpload).hasMessage("no progress for 2000 ms");
  }

  @Test
  void slowDownloadCompletes() throws IOException {
    startServer(exchange -> sendChunks(exchange, CHUNK_COUNT));
    assertThat(downloadBody()).hasSize(BODY_BYTES);
  }

  @Test
  void stalledDownloadTimesOut() {
    startServer(exchange -> sendChunks(exchange, 1));
    assertThatThrownBy(this::downloadBody).hasMessage("no progress for 2000 ms");
  }

  @Test
  void onlySmallTransferHasDeadline() {
    assertThat(S3Timeouts.limitWrite(1_000_000).apiCallTimeout()).contains(Duration.ofSeconds(7));
    assertThat(S3Timeouts.limitWrite(32 << 20).apiCallTimeout()).isEmpty();
    assertThat(S3Timeouts.limitRead(16 << 10).apiCallTimeout()).isPresent();
    assertThat(S3Timeouts.limitRead(450_000).apiCallTimeout()).isEmpty();
    assertThat(S3Timeouts.limitRead(8 << 20).apiCallTimeout()).isEmpty();
  }

  @Test
  void storeReportsStalledUploadAsUnknown() {
    startServer(_ -> {});
    try (ObjectStore store =
        ObjectStores.open(
            "s3://backups/prod", new S3Settings(endpoint, "us-east-1", "tester", "secret"))) {
      assertThat(store.createObject("a", new byte[1_100_000]))
          .isInstanceOfSatisfying(
              WriteResult.Unknown.class,
              result -> assertThat(result.cause()).hasMessageContaining("no progress for 7200 ms"));
    }
  }

  /** An exchange that {@code handler} leaves incomplete stays open. */
  private void startServer(HttpHandler handler) {
    server.createContext("/", handler);
    server.start();
  }

  private static void sendChunks(HttpExchange exchange, int chunkCount) throws IOException {
    exchange.sendResponseHeaders(200, BODY_BYTES);
    for (int index = 0; index < chunkCount; index++) {
      exchange.getResponseBody().write(new byte[CHUNK_BYTES]);
      exchange.getResponseBody().flush();
      sleepUninterruptibly(CHUNK_INTERVAL);
    }
  }

  private HttpExecuteResponse sendUpload() throws IOException {
    SdkHttpRequest request =
        SdkHttpRequest.builder()
            .uri(endpoint)
            .method(SdkHttpMethod.PUT)
            .putHeader("Content-Length", Integer.toString(BODY_BYTES))
            .build();
    return client
        .prepareRequest(
            HttpExecuteRequest.builder()
                .request(request)
                .contentStreamProvider(
                    ContentStreamProvider.fromByteArrayUnsafe(new byte[BODY_BYTES]))
                .build())
        .call();
  }

  private byte[] downloadBody() throws IOException {
    SdkHttpRequest request =
        SdkHttpRequest.builder().uri(endpoint).method(SdkHttpMethod.GET).build();
    HttpExecuteResponse response =
        client.prepareRequest(HttpExecuteRequest.builder().request(request).build()).call();
    try (InputStream body = response.responseBody().orElseThrow()) {
      return body.readAllBytes();
    }
  }
}

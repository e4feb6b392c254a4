package io.tidemark.storage.azure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.tidemark.api.InvalidInputException;
import io.tidemark.storage.ConditionalWriteProbe;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectSummary;
import io.tidemark.storage.StorageAccessException;
import io.tidemark.storage.StorageUrl;
import io.tidemark.storage.StorageUrl.Bucket;
import io.tidemark.storage.WriteResult;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The documented responses of Azure that Azurite never sends, and the account's settings. */
class AzureBehaviorTest {
  /** With status code 0, the server closes the connection instead. */
  private record Response(int statusCode, Map<String, String> headers, String body) {
    static Response ofError(int statusCode, String errorCode) {
      return new Response(statusCode, Map.of("x-ms-error-code", errorCode), "");
    }

    static Response ofPage(String nextMarker, String... names) {
      String blobs =
          Stream.of(names)
              .map(
                  "<Blob><Name>%s</Name><Properties><Last-Modified>Thu, 01 Jan 2026 00:00:00 GMT</Last-Modified><Content-Length>1</Content-Length></Properties></Blob>"
                      ::formatted)
              .collect(Collectors.joining());
      return new Response(
          200,
          Map.of(),
          "\uFEFF<?xml version=\"1.0\" encoding=\"utf-8\"?><EnumerationResults><Blobs>%s</Blobs><NextMarker>%s</NextMarker></EnumerationResults>"
              .formatted(blobs, nextMarker));
    }
  }

  private final Queue<Response> responses = new ConcurrentLinkedQueue<>();
  private final List<String> requests = new CopyOnWriteArrayList<>();
  private HttpServer server;
  private ObjectStore store;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getByName("127.0.0.1"), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.getRequestBody().readAllBytes();
            requests.add(exchange.getRequestMethod() + " " + exchange.getRequestURI());
            Response response =
                responses.isEmpty() ? new Response(202, Map.of(), "") : responses.remove();
            if (response.statusCode() != 0) {
              response.headers().forEach(exchange.getResponseHeaders()::set);
              exchange.sendResponseHeaders(response.statusCode(), 0);
              exchange.getResponseBody().write(response.body().getBytes(UTF_8));
            }
          }
        });
    server.start();
    store =
        AzureBackend.openContainer(
            new Bucket("azure", "backups", "p/"),
            Map.of(
                "AZURE_STORAGE_CONNECTION_STRING",
                "SharedAccessSignature=sig=secret;BlobEndpoint=http://127.0.0.1:"
                    + server.getAddress().getPort()));
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @ParameterizedTest
  @CsvSource({
    "0,none",
    "201,none",
    "400,Md5Mismatch",
    "429,none",
    "500,OperationTimedOut",
    "503,ServerBusy"
  })
  void writeWithAnUnknownOutcomeIsSentOnce(int statusCode, String errorCode) {
    responses.add(Response.ofError(statusCode, errorCode));

    assertThat(store.replaceObject("a", new byte[1], "\"1\""))
        .isInstanceOfSatisfying(
            WriteResult.Unknown.class,
            unknown -> assertThat(unknown.cause()).hasMessageNotContaining("secret"));
    assertThat(requests).hasSize(1);
  }

  @Test
  void conflictOfAnImmutabilityPolicyIsNoFalseCondition() {
    responses.add(Response.ofError(409, "BlobImmutableDueToPolicy"));

    assertThatThrownBy(() -> store.createObject("a", new byte[1]))
        .isInstanceOf(StorageAccessException.class)
        .hasMessageContaining("BlobImmutableDueToPolicy");
  }

  @Test
  void listingExcludesItsStartAndContinuesAfterEmptyMalformedAndThrottledPages() {
    responses.addAll(
        List.of(
            Response.ofPage("1", "p/log/b", "p/log/c"),
            Response.ofPage("2"),
            new Response(200, Map.of(), "<html>a proxy's page</html>"),
            Response.ofError(503, "ServerBusy"),
            Response.ofPage("", "p/log/d")));

    assertThat(store.listObjects("log/", "log/b").map(ObjectSummary::name))
        .containsExactly("log/c", "log/d");
    assertThat(requests.getFirst()).contains("startFrom=p%2Flog%2Fb", "prefix=p%2Flog%2F");
    assertThat(requests.getLast()).contains("marker=2").doesNotContain("startFrom");
  }

  @Test
  void refusesAListingThatIsOutOfOrder() {
    responses.add(Response.ofPage("", "p/a/x", "p/a-1/x"));

    assertThatThrownBy(() -> assertThat(store.listObjects("").findFirst()).isPresent())
        .isInstanceOf(StorageAccessException.class)
        .hasMessageContaining("name order");
  }

  @Test
  void refusesAWholeObjectAsTheResponseToARange() {
    responses.add(new Response(200, Map.of(), "ab"));

    assertThatThrownBy(() -> store.getRange("a", 1, 5))
        .hasMessageContaining("ignores the requested range");
  }

  @ParameterizedTest
  @CsvSource({
    "x-ms-is-hns-enabled,true,hierarchical namespace",
    "x-ms-version-id,2026-01-01,blob versioning"
  })
  void probeRefusesAnUnsupportedAccountAndDeletesItsObject(
      String header, String value, String expectedMessage) {
    responses.add(new Response(201, Map.of("etag", "\"1\""), ""));
    responses.add(new Response(200, header.contains("hns") ? Map.of(header, value) : Map.of(), ""));
    responses.add(new Response(200, Map.of(header, value), ""));

    assertThatThrownBy(() -> ConditionalWriteProbe.checkStorage(store, "task/"))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining(expectedMessage);
    assertThat(requests.getLast()).startsWith("DELETE");
  }

  @Test
  void derivesTheEndpointFromTheAccountName() {
    assertThat(
            AzureAccount.readEnvironment(
                    Map.of("AZURE_STORAGE_ACCOUNT", "payments", "AZURE_STORAGE_KEY", "a2V5"))
                .endpoint())
        .isEqualTo("https://payments.blob.core.windows.net");
    assertThat(
            AzureAccount.readEnvironment(
                    Map.of(
                        "AZURE_STORAGE_CONNECTION_STRING",
                        "DefaultEndpointsProtocol=https;AccountName=payments;AccountKey=a2V5cw==;EndpointSuffix=core.usgovcloudapi.net"))
                .endpoint())
        .isEqualTo("https://payments.blob.core.usgovcloudapi.net");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "hunter2",
        "AccountName=payments",
        "AccountName=payments;AccountKey=hunter2!",
        "AccountName=payments;AccountKey=",
        "AccountName=payments;SharedAccessSignature=sig=hunter2 x",
        "AccountName=payments;AccountKey=a2V5;SharedAccessSignature=sig=hunter2",
        "AccountName=a/hunter2;AccountKey=a2V5",
        "BlobEndpoint=https://a.invalid/?sig=hunter2;SharedAccessSignature=sig=1",
        "BlobEndpoint=https://a-secondary.blob.invalid;SharedAccessSignature=sig=hunter2"
      })
  void refusesAConnectionStringWithoutEchoingSecrets(String text) {
    assertThatThrownBy(
            () -> AzureAccount.readEnvironment(Map.of("AZURE_STORAGE_CONNECTION_STRING", text)))
        .isInstanceOf(StorageAccessException.class)
        .hasMessageContaining("AZURE_STORAGE_CONNECTION_STRING")
        .hasMessageNotContaining("hunter2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"azure://", "azure://A.b", "azure://abc/a\\b", "azure://abc?profile=a"})
  void refusesAMalformedUrl(String url) {
    assertThatThrownBy(() -> StorageUrl.parse(url)).isInstanceOf(InvalidInputException.class);
    assertThat(StorageUrl.parse("azure://abc/a")).isEqualTo(new Bucket("azure", "abc", "a/"));
  }
}

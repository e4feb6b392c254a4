package io.tidemark.storage.azure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.storage.rest.RestRequest;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Microsoft's emulator of Blob Storage, in memory and on a free loopback port. */
public final class AzuriteServer implements AutoCloseable {
  static final String ACCOUNT_NAME = "tidemark";
  private static final Pattern LISTENING = Pattern.compile("listens on (http://[\\d.:]+)\\n");

  private final String accountKey =
      Base64.getEncoder().encodeToString(UUID.randomUUID().toString().getBytes(UTF_8));
  private final Process process;
  private final String endpoint;

  /** {@code azurite-blob} must be on {@code PATH}, where {@code bin/test} puts it. */
  public AzuriteServer(Path directory) throws IOException {
    Path logFile = directory.resolve("azurite.log");
    var command =
        new ProcessBuilder(
                "azurite-blob",
                "--disableTelemetry",
                "--skipApiVersionCheck",
                "--inMemoryPersistence",
                "--silent",
                "--blobHost=127.0.0.1",
                "--blobPort=0",
                "--blobKeepAliveTimeout=3600")
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile());
    command.environment().put("AZURITE_ACCOUNTS", ACCOUNT_NAME + ":" + accountKey);
    process = command.start();
    Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
    await()
        .atMost(Duration.ofMinutes(3))
        .until(() -> !process.isAlive() || LISTENING.matcher(Files.readString(logFile)).find());
    Matcher address = LISTENING.matcher(Files.readString(logFile));
    assertThat(address.find()).as(Files.readString(logFile)).isTrue();
    endpoint = address.group(1) + "/" + ACCOUNT_NAME;
  }

  public long getPid() {
    return process.pid();
  }

  String getEndpoint() {
    return endpoint;
  }

  String getAccountKey() {
    return accountKey;
  }

  public Map<String, String> getEnvironment() {
    return Map.of(
        "AZURE_STORAGE_CONNECTION_STRING",
        "AccountName=%s;AccountKey=%s;BlobEndpoint=%s;"
            .formatted(ACCOUNT_NAME, accountKey, endpoint));
  }

  public void createContainer(String name) throws IOException, InterruptedException {
    sendRequest(name, "", Map.of("restype", "container"), Map.of());
  }

  /** Sends a PUT without a body, which must succeed. */
  void sendRequest(
      String container, String key, Map<String, String> parameters, Map<String, String> headers)
      throws IOException, InterruptedException {
    var api = new BlobApi(AzureAccount.readEnvironment(getEnvironment()), container);
    RestRequest request = api.createRequest("PUT", key, parameters, List.of());
    for (Map.Entry<String, String> header : headers.entrySet()) {
      request = request.withHeader(header.getKey(), header.getValue());
    }
    var builder = HttpRequest.newBuilder(request.uri()).PUT(BodyPublishers.noBody());
    api.authorizeRequest(request).headers().forEach(builder::header);
    try (var client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      var response = client.send(builder.build(), BodyHandlers.ofString());
      assertThat(response.statusCode()).as(response.body()).isEqualTo(201);
    }
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}

package io.tidemark.kms;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.runtime.text.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** A real Vault in development mode, with TLS and the transit engine, on a loopback port. */
public final class VaultServer implements AutoCloseable {
  private static final Pattern UNSEAL_KEY = Pattern.compile("Unseal Key: (\\S+)\\n");
  private static final int MAX_START_ATTEMPTS = 5;

  private final String rootToken = UUID.randomUUID().toString();
  private final Path directory;
  private Process process;
  private String address;
  private String unsealKey;

  /** {@code vault} must be on {@code PATH}, where {@code bin/test} puts it. */
  public VaultServer(Path directory) throws IOException, InterruptedException {
    this.directory = directory.toAbsolutePath();
    Path logFile = directory.resolve("vault.log");
    // Another process can take the free port first.
    for (int attempt = 0; attempt < MAX_START_ATTEMPTS && unsealKey == null; attempt++) {
      startProcess(logFile);
    }
    assertThat(unsealKey).as(Files.readString(logFile)).isNotNull();
    sendRequest("sys/mounts/transit", Map.of("type", "transit"));
  }

  private void startProcess(Path logFile) throws IOException {
    try (var socket = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
      address = "127.0.0.1:" + socket.getLocalPort();
    }
    // Without clustering, Vault binds no second port.
    Path configFile =
        Files.writeString(directory.resolve("vault.hcl"), "disable_clustering = true\n");
    var command =
        new ProcessBuilder(
                "vault",
                "server",
                "-dev-tls",
                "-dev-no-store-token",
                "-config=" + configFile,
                "-dev-tls-cert-dir=" + directory,
                "-dev-root-token-id=" + rootToken,
                "-dev-listen-address=" + address)
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile());
    command.environment().keySet().removeIf(name -> name.startsWith("VAULT_"));
    command.environment().put("HOME", directory.toString());
    process = command.start();
    Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
    await()
        .atMost(Duration.ofMinutes(3))
        .until(() -> !process.isAlive() || UNSEAL_KEY.matcher(Files.readString(logFile)).find());
    Matcher key = UNSEAL_KEY.matcher(Files.readString(logFile));
    unsealKey = key.find() ? key.group(1) : null;
  }

  public Map<String, String> getEnvironment() {
    return getEnvironment(rootToken);
  }

  Map<String, String> getEnvironment(String token) {
    return Map.of(
        "VAULT_TOKEN", token, "VAULT_CACERT", directory.resolve("vault-ca.pem").toString());
  }

  /** Returns the key's URI. */
  public String createKey(String name) throws IOException, InterruptedException {
    sendRequest("transit/keys/" + name, Map.of());
    return "hcvault://" + address + "/transit/keys/" + name;
  }

  public void deleteKey(String name) throws IOException, InterruptedException {
    sendRequest("transit/keys/" + name + "/config", Map.of("deletion_allowed", true));
    sendRequest("DELETE", "transit/keys/" + name, Map.of());
  }

  /** A sealed Vault answers every request with status 503. */
  public void setSealed(boolean isSealed) throws IOException, InterruptedException {
    sendRequest(isSealed ? "sys/seal" : "sys/unseal", Map.of("key", unsealKey));
  }

  @CanIgnoreReturnValue
  JsonNode sendRequest(String path, Map<String, ?> body) throws IOException, InterruptedException {
    return sendRequest("POST", path, body);
  }

  @CanIgnoreReturnValue
  private JsonNode sendRequest(String method, String path, Map<String, ?> body)
      throws IOException, InterruptedException {
    var request =
        HttpRequest.newBuilder(URI.create("https://" + address + "/v1/" + path))
            .header("X-Vault-Token", rootToken)
            .method(method, BodyPublishers.ofString(Json.MAPPER.writeValueAsString(body)));
    try (var client =
        HttpClient.newBuilder()
            .sslContext(new VaultKeyService(getEnvironment()).createSslContext())
            .build()) {
      var response = client.send(request.build(), BodyHandlers.ofString());
      assertThat(response.statusCode()).as(response.body()).isIn(200, 204);
      return Json.MAPPER.readTree(response.body());
    }
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}

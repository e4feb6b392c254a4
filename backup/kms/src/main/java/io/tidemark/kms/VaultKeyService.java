package io.tidemark.kms;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.joining;

import io.tidemark.api.InvalidInputException;
import io.tidemark.archive.encryption.KeyService;
import io.tidemark.archive.encryption.KeyServiceException;
import io.tidemark.runtime.file.TextFiles;
import io.tidemark.runtime.text.Json;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** The transit engine of HashiCorp Vault, over HTTPS and with the variables of its own client. */
public final class VaultKeyService implements KeyService {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Pattern KEY_URI =
      Pattern.compile(
          "hcvault://(?<address>[A-Za-z0-9.-]+(:\\d{1,5})?)(?<mount>(/\\w[\\w.-]*)+)/keys/(?<name>\\w[\\w.-]*)");

  private final Map<String, String> environment;

  public VaultKeyService() {
    this(System.getenv());
  }

  VaultKeyService(Map<String, String> environment) {
    this.environment = environment;
  }

  @Override
  public String getUriSyntax() {
    return "hcvault://HOST:PORT/transit/keys/NAME";
  }

  @Override
  public boolean acceptsUri(String uri) {
    return KEY_URI.matcher(uri).matches();
  }

  @Override
  public String encryptSecret(String uri, byte[] secret) {
    return callService(
        uri,
        "encrypt",
        Map.of("plaintext", Base64.getEncoder().encodeToString(secret)),
        "ciphertext");
  }

  @Override
  public byte[] decryptSecret(String uri, String ciphertext) {
    String plaintext = callService(uri, "decrypt", Map.of("ciphertext", ciphertext), "plaintext");
    try {
      return Base64.getDecoder().decode(plaintext);
    } catch (IllegalArgumentException _) {
      throw new KeyServiceException(uri + " has sent a plaintext that is not base64");
    }
  }

  private String callService(
      String uri, String operation, Map<String, String> body, String resultField) {
    HttpResponse<String> response = sendRequest(uri, operation, body);
    try {
      JsonNode document = Json.MAPPER.readTree(response.body());
      JsonNode result = document.path("data").path(resultField);
      if (response.statusCode() == 200 && result.isString()) {
        return result.asString();
      }
      String errors =
          document.path("errors").valueStream().map(JsonNode::asString).collect(joining(", "));
      throw new KeyServiceException(
          "%s has answered %s with status %d: %s"
              .formatted(
                  uri, operation, response.statusCode(), errors.replaceAll("\\s+", " ").strip()));
    } catch (JacksonException _) {
      // The parser's message can quote a plaintext.
      throw new KeyServiceException(
          "%s has answered with status %d and no JSON".formatted(uri, response.statusCode()));
    }
  }

  /** A redirect is not followed, because it would take the token to another host. */
  private HttpResponse<String> sendRequest(String uri, String operation, Map<String, String> body) {
    Matcher key = KEY_URI.matcher(uri);
    checkArgument(key.matches(), "uri is not accepted");
    try {
      var request =
          HttpRequest.newBuilder(
                  URI.create(
                      "https://%s/v1%s/%s/%s"
                          .formatted(
                              key.group("address"),
                              key.group("mount"),
                              operation,
                              key.group("name"))))
              .header("X-Vault-Token", readToken())
              .POST(BodyPublishers.ofString(Json.MAPPER.writeValueAsString(body)));
      if (!getVariable("VAULT_NAMESPACE").isEmpty()) {
        request.header("X-Vault-Namespace", getVariable("VAULT_NAMESPACE"));
      }
      HttpClient client = HttpClient.newBuilder().sslContext(createSslContext()).build();
      try {
        return client
            .sendAsync(request.build(), BodyHandlers.ofString())
            .get(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
      } finally {
        client.shutdownNow();
      }
    } catch (ExecutionException e) {
      throw new KeyServiceException("cannot reach %s: %s".formatted(uri, e.getCause()));
    } catch (TimeoutException _) {
      throw new KeyServiceException(
          "%s has not answered in %d s".formatted(uri, TIMEOUT.toSeconds()));
    } catch (InvalidInputException | IllegalArgumentException e) {
      throw new KeyServiceException("cannot use %s: %s".formatted(uri, e.getMessage()));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new KeyServiceException("the request to %s was interrupted".formatted(uri));
    }
  }

  private String getVariable(String name) {
    return environment.getOrDefault(name, "");
  }

  /** Vault Agent can renew the token in the file, so each request reads it. */
  private String readToken() {
    String token = getVariable("VAULT_TOKEN");
    Path file = Path.of(getVariable("HOME"), ".vault-token");
    if (token.isEmpty() && file.isAbsolute() && Files.exists(file)) {
      token = TextFiles.readText(file);
    }
    if (!token.strip().matches("\\p{Graph}+")) {
      throw new InvalidInputException("neither VAULT_TOKEN nor ~/.vault-token has a token");
    }
    return token.strip();
  }

  SSLContext createSslContext() {
    String caFile = getVariable("VAULT_CACERT");
    try {
      if (caFile.isEmpty()) {
        return SSLContext.getDefault();
      }
      KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
      authorities.load(null, null);
      try (InputStream input = Files.newInputStream(Path.of(caFile))) {
        for (Certificate certificate :
            CertificateFactory.getInstance("X.509").generateCertificates(input)) {
          authorities.setCertificateEntry("ca-" + authorities.size(), certificate);
        }
      }
      var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(authorities);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, factory.getTrustManagers(), null);
      return context;
    } catch (IOException | GeneralSecurityException e) {
      throw new InvalidInputException("cannot read VAULT_CACERT %s: %s".formatted(caFile, e), e);
    }
  }
}

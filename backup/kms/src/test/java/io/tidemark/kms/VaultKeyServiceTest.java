package io.tidemark.kms;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.archive.encryption.KeyServiceException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VaultKeyServiceTest {
  private static final byte[] SECRET = {1, 2, 3};

  private static VaultServer server;

  private final VaultKeyService service = new VaultKeyService(server.getEnvironment());

  @BeforeAll
  static void startServer(@TempDir Path directory) throws Exception {
    server = new VaultServer(directory);
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @Test
  void decryptsAfterARotationInVaultUntilThatVersionIsRetired() throws Exception {
    String uri = server.createKey("rotated");
    String ciphertext = service.encryptSecret(uri, SECRET);

    server.sendRequest("transit/keys/rotated/rotate", Map.of());
    assertThat(service.decryptSecret(uri, ciphertext)).isEqualTo(SECRET);

    server.sendRequest("transit/keys/rotated/config", Map.of("min_decryption_version", 2));
    assertThatThrownBy(() -> service.decryptSecret(uri, ciphertext))
        .isInstanceOf(KeyServiceException.class)
        .hasMessageContainingAll(uri, "too old");
  }

  @Test
  void tokenInTheHomeDirectoryNeedsOnlyTheDocumentedPolicy(@TempDir Path home) throws Exception {
    String uri = server.createKey("backup");
    String ciphertext = service.encryptSecret(uri, SECRET);
    server.sendRequest(
        "sys/policies/acl/server",
        Map.of("policy", "path \"transit/decrypt/backup\" { capabilities = [\"update\"] }"));
    String token =
        server
            .sendRequest("auth/token/create", Map.of("policies", List.of("server")))
            .at("/auth/client_token")
            .asString();
    Files.writeString(home.resolve(".vault-token"), token + "\n");
    var reader =
        new VaultKeyService(
            Map.of(
                "HOME",
                home.toString(),
                "VAULT_CACERT",
                server.getEnvironment().get("VAULT_CACERT")));

    assertThat(reader.decryptSecret(uri, ciphertext)).isEqualTo(SECRET);
    assertThatThrownBy(() -> reader.encryptSecret(uri, SECRET))
        .isInstanceOf(KeyServiceException.class)
        .hasMessageContaining("permission denied")
        .hasMessageNotContaining(token);
  }

  @Test
  void namesEachWrongSettingWithoutItsToken() throws Exception {
    String uri = server.createKey("settings");
    Map.of(
            "neither VAULT_TOKEN", server.getEnvironment(""),
            "has a token", server.getEnvironment("hunter2\nX-Other: 1"),
            "status 403", server.getEnvironment("hunter2"),
            "SSLHandshakeException", Map.of("VAULT_TOKEN", "hunter2"),
            "VAULT_CACERT", Map.of("VAULT_TOKEN", "hunter2", "VAULT_CACERT", "/missing"))
        .forEach(
            (expectedMessage, environment) ->
                assertThatThrownBy(
                        () -> new VaultKeyService(environment).encryptSecret(uri, SECRET))
                    .isInstanceOf(KeyServiceException.class)
                    .hasMessageContaining(expectedMessage)
                    .hasMessageNotContaining("hunter2"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "hcvault://token@host/transit/keys/a",
        "hcvault://host/transit/keys/a?b",
        "hcvault://host/../sys/keys/a",
        "hcvault://host/keys/a",
        "https://host/transit/keys/a"
      })
  void refusesAMalformedUri(String uri) {
    assertThat(service.acceptsUri(uri)).isFalse();
    assertThat(service.acceptsUri("hcvault://host:8200/team/transit/keys/a-1")).isTrue();
  }
}

package io.tidemark.runtime.config;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterConfigTest {
  private static final String MINIMAL_TEXT =
      """
      cluster_id = "payments"
      metadata_addresses = ["127.0.0.1:1"]
      placement_addresses = ["127.0.0.1:2"]
      coordinator_addresses = ["[::1]:3"]
      """;
  private static final ClusterConfig MINIMAL_CONFIG =
      ClusterConfig.create(
          "payments", List.of("127.0.0.1:1"), List.of("127.0.0.1:2"), List.of("[::1]:3"));

  @TempDir Path directory;

  @Test
  void omittedKeysHaveDefaults() throws IOException {
    ClusterConfig config = loadText(MINIMAL_TEXT);
    assertSameKeys(config, MINIMAL_CONFIG);
    assertThat(config.store().historyWindow()).isEqualTo(Duration.ofMinutes(2));
    assertThat(config.tls()).isNull();
  }

  @Test
  void placementAddressesAreOptionalOnlyWithSource() throws IOException {
    String text = MINIMAL_TEXT.replaceFirst("placement_addresses.*", "");
    assertThatThrownBy(() -> loadText(text)).hasMessageContaining("'placement_addresses'");

    ClusterConfig config = loadText(text + "source = \"etcd://127.0.0.1:4\"");
    assertThat(config.source()).isEqualTo("etcd://127.0.0.1:4");
    assertThat(config.placementAddresses()).isEmpty();
  }

  @Test
  void readsFileSavedOnWindows() throws IOException {
    assertSameKeys(loadText("\ufeff" + MINIMAL_TEXT.replace("\n", "\r\n\r\n")), MINIMAL_CONFIG);
  }

  @Test
  void writesOnlyKeysThatDifferFromDefaults() throws IOException {
    ClusterConfig config = MINIMAL_CONFIG.withOverrides(Map.of("store.history_window", "90s"));
    assertThat(config.store().historyWindow()).isEqualTo(Duration.ofSeconds(90));
    assertThat(config.toToml()).contains("90s").doesNotContain("election_timeout");
    assertSameKeys(loadText(config.toToml()), config);
  }

  @Test
  void overridesListWithCommaSeparatedValue() {
    assertThat(
            MINIMAL_CONFIG
                .withOverrides(Map.of("metadata_addresses", "a:1, b:2"))
                .metadataAddresses())
        .containsExactly("a:1", "b:2");
  }

  @Test
  void resolvesTlsPathsAgainstConfigDirectory() throws IOException {
    String section = "[tls]\nca_file='ca.pem'\ncertificate_file='a/b.pem'\nkey_file='/b.key'\n";
    assertThat(loadText(MINIMAL_TEXT + section).tls())
        .isEqualTo(
            new TlsConfig(
                directory.resolve("ca.pem"), directory.resolve("a/b.pem"), Path.of("/b.key")));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          store.histroy_window = "1m" | unknown key 'store.histroy_window'; did you mean 'store.history_window'?
          history_window = "1m"       | unknown key 'history_window'; did you mean 'store.history_window'?
          [stor]                      | unknown key 'stor'; did you mean 'store'?
          store.history_window = 60   | store.history_window: duration must be an integer followed by
          store.history_window = "0s" | history_window must be positive
          store.history_window = ""   | key 'store.history_window' has an empty value
          store.groups_per_node = 1.5 | store.groups_per_node: expected a value of type int: 1.5
          store = 1                   | store: expected a value of type
          tls.ca_file = "ca.pem"      | missing key 'tls.certificate_file'
          store.history_window = 1m   | invalid TOML at line 5
          """)
  void rejectsInvalidLine(String line, String expectedMessage) {
    assertThatThrownBy(() -> loadText(MINIMAL_TEXT + line))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContainingAll("cluster.toml", expectedMessage);
  }

  @Test
  void rejectsAddressWithoutPort() {
    assertThatThrownBy(() -> loadText(MINIMAL_TEXT.replace("127.0.0.1:2", "127.0.0.1")))
        .hasMessageContaining("address must be HOST:PORT: '127.0.0.1'");
  }

  @Test
  void rejectsEmptyFile() {
    assertThatThrownBy(() -> loadText("")).hasMessageContaining("missing key 'cluster_id'");
  }

  @Test
  void namesEncodingOfUtf16File() throws IOException {
    Path file = Files.writeString(directory.resolve("cluster.toml"), MINIMAL_TEXT, UTF_16);
    assertThatThrownBy(() -> ClusterConfig.load(file)).hasMessageContaining("save it as UTF-8");
  }

  private ClusterConfig loadText(String text) throws IOException {
    return ClusterConfig.load(Files.writeString(directory.resolve("cluster.toml"), text));
  }

  private static void assertSameKeys(ClusterConfig actual, ClusterConfig expected) {
    assertThat(actual).usingRecursiveComparison().ignoringFields("sourceFile").isEqualTo(expected);
  }
}

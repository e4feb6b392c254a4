package io.tidemark.archive.encryption;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Resources;
import io.tidemark.api.InvalidInputException;
import io.tidemark.runtime.text.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WrappedKeysetTest {
  private static final byte[] PLAINTEXT = {1, 2, 3};
  private static final byte[] NO_DATA = {};

  private final String east = "fake://east-" + UUID.randomUUID();
  private final String west = "fake://west-" + UUID.randomUUID();
  private Path file;

  @BeforeEach
  void selectFile(@TempDir Path directory) {
    file = directory.resolve("keyset.json");
  }

  private static void stopService(String uri) {
    FakeKeyService.FAULTS.put(
        uri,
        () -> {
          throw new KeyServiceException(uri + " is down");
        });
  }

  @Test
  void wrappingKeepsTheKeysAndRemovesThemFromTheFile() throws IOException {
    int keyId = Keysets.createKeyset(file);
    String cleartextKey = Json.MAPPER.readTree(file).at("/key/0/keyData/value").asString();
    byte[] ciphertext = Encryption.load(file).encrypt(PLAINTEXT, NO_DATA);

    assertThat(Keysets.rewrapKeyset(file, List.of(east))).isEqualTo(keyId);

    assertThat(Files.readString(file)).doesNotContain(cleartextKey, "keyData").contains(east);
    assertThat(Encryption.load(file).decrypt(ciphertext, NO_DATA)).isEqualTo(PLAINTEXT);
  }

  @Test
  void anyOneServiceOpensTheFileWhileAnotherHangs() {
    Keysets.createKeyset(file, List.of(east, west));
    var release = new Semaphore(0);
    FakeKeyService.FAULTS.put(east, release::acquireUninterruptibly);

    assertThat(Encryption.load(file).isEnabled()).isTrue();
    release.release();
  }

  @Test
  void outageIsNoMissingKeyAndEndsWithoutARestart() {
    Keysets.createKeyset(file, List.of(east, west));
    stopService(east);
    stopService(west);

    assertThatThrownBy(() -> Encryption.load(file))
        .isInstanceOf(KeyServiceException.class)
        .hasMessageContainingAll(east + " is down", west + " is down");

    FakeKeyService.FAULTS.remove(west);
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreException(KeyServiceException.class)
        .until(() -> Encryption.load(file).isEnabled());
  }

  @Test
  void processThatHasOpenedTheFileFollowsARotationDuringAnOutage() throws IOException {
    Keysets.createKeyset(file, List.of(east));
    Encryption reader = Encryption.load(file);
    stopService(east);

    Keysets.rotateKeyset(file);

    byte[] ciphertext = Encryption.load(file).encrypt(PLAINTEXT, NO_DATA);
    assertThat(reader.decrypt(ciphertext, NO_DATA)).isEqualTo(PLAINTEXT);
    assertThat(new Keyset(file).listKeyIds()).hasSize(2);
    assertThat(Files.readString(file)).doesNotContain("keyData");
  }

  @Test
  void rewrapReplacesTheServicesAndTheWrappingKey() throws IOException {
    Keysets.createKeyset(file, List.of(east));
    String oldWrapping = Json.MAPPER.readTree(file).at("/wrappings/0/ciphertext").asString();

    Keysets.rewrapKeyset(file, List.of(west));

    assertThat(Files.readString(file)).contains(west).doesNotContain(east, oldWrapping);
  }

  @Test
  void leavesTheFileUnlessEveryServiceCanDecrypt() throws IOException {
    Keysets.createKeyset(file);
    String original = Files.readString(file);
    stopService(west);

    assertThatThrownBy(() -> Keysets.rewrapKeyset(file, List.of(east, west)))
        .isInstanceOf(KeyServiceException.class);
    assertThatThrownBy(() -> Keysets.rewrapKeyset(file, List.of(east, "other://hunter2")))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("fake://NAME")
        .hasMessageNotContaining("hunter2");
    assertThat(Files.readString(file)).isEqualTo(original);
  }

  @Test
  void refusesADamagedFile() throws IOException {
    Keysets.createKeyset(file, List.of(east));
    String json = Files.readString(file);
    String encrypted = Json.MAPPER.readTree(json).path("encrypted_keyset").asString();
    byte[] damaged = Base64.getDecoder().decode(encrypted);
    damaged[damaged.length / 2] ^= 1;

    for (String text :
        List.of(
            json.substring(0, json.length() / 2),
            json.replace(encrypted, Base64.getEncoder().encodeToString(damaged)),
            json.replace(encrypted, "!"),
            json.replaceFirst("1", "2"),
            json.replaceFirst("(?s)\\[.*]", "[]"))) {
      Files.writeString(file, text);
      assertThatThrownBy(() -> Encryption.load(file))
          .isInstanceOf(KeysetException.class)
          .hasMessageContaining("is not an intact wrapped keyset");
    }
  }

  @Test
  void opensTheFixtureOfFormatVersion1() throws IOException {
    Files.write(file, Resources.toByteArray(Resources.getResource("keysets/wrapped-v1.json")));

    assertThat(
            Encryption.load(file)
                .decrypt(
                    Base64.getDecoder()
                        .decode("AXftnMdXgEFu40ehxt6h/kv7d03HlXHJZjl5lfEUOeYKe8GMKBI0C45HHVBb/2F5"),
                    NO_DATA))
        .isEqualTo(PLAINTEXT);
  }
}

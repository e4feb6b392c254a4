package io.tidemark.archive.encryption;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.crypto.tink.KeysetHandle;
import com.google.crypto.tink.TinkJsonProtoKeysetFormat;
import com.google.crypto.tink.aead.AeadConfig;
import com.google.crypto.tink.aead.PredefinedAeadParameters;
import io.tidemark.runtime.text.Json;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeysetsTest {
  private static final byte[] PLAINTEXT = {1, 2, 3};
  private static final byte[] ASSOCIATED_DATA = {4};

  @TempDir private Path directory;

  @Test
  void rotationReplacesAesGcmWithLongerNoncesAndStillDecrypts()
      throws GeneralSecurityException, IOException {
    AeadConfig.register();
    Path keysetFile =
        Files.writeString(
            directory.resolve("keyset.json"),
            TinkJsonProtoKeysetFormat.serializeKeyset(
                KeysetHandle.generateNew(PredefinedAeadParameters.AES256_GCM),
                InsecureSecretKeyAccess.get()));
    byte[] ciphertext = Encryption.load(keysetFile).encrypt(PLAINTEXT, ASSOCIATED_DATA);

    Keysets.rotateKeyset(keysetFile);

    assertThat(Keysets.readKeyset(keysetFile).getPrimary().getKey().getParameters())
        .isEqualTo(PredefinedAeadParameters.XAES_256_GCM_192_BIT_NONCE);
    assertThat(Encryption.load(keysetFile).decrypt(ciphertext, ASSOCIATED_DATA))
        .isEqualTo(PLAINTEXT);
  }

  @Test
  void readsAKeysetThatAWindowsEditorHasSaved() throws IOException {
    Path keysetFile = directory.resolve("keyset.json");
    int keyId = Keysets.createKeyset(keysetFile);
    Files.writeString(keysetFile, "\ufeff" + Files.readString(keysetFile).replace("\n", "\r\n"));

    assertThat(Keysets.readKeyset(keysetFile).getPrimary().getId()).isEqualTo(keyId);
  }

  @Test
  void refusalNamesItsCauseButNoKey() throws IOException {
    Path keysetFile = directory.resolve("keyset.json");
    Keysets.createKeyset(keysetFile);
    String json = Files.readString(keysetFile);
    String secret = Json.MAPPER.readTree(json).at("/key/0/keyData/value").asString();
    Map<String, String> causesByText =
        Map.of(
            " \n",
            "the file is empty",
            json.substring(0, json.indexOf(secret) + secret.length()),
            "truncated at line 1",
            json.replace('"' + secret + '"', secret),
            "invalid JSON",
            json.replace("\"status\"", "\"keyId\""),
            "a repeated field",
            "[" + json + "]",
            "not a JSON object with the array 'key'",
            "{\"encryptedKeyset\": \"%s\"}".formatted(secret),
            "it is encrypted",
            json.replace("ENABLED", secret),
            "unknown status");

    for (Map.Entry<String, String> entry : causesByText.entrySet()) {
      Files.writeString(keysetFile, entry.getKey());
      assertThatThrownBy(() -> Encryption.load(keysetFile))
          .isInstanceOf(KeysetException.class)
          .hasMessageContainingAll(keysetFile.toString(), entry.getValue())
          .hasMessageNotContaining(secret.substring(10, 20))
          .hasNoCause();
    }
    Files.writeString(keysetFile, json, StandardCharsets.UTF_16);
    assertThatThrownBy(() -> Encryption.load(keysetFile)).hasMessageContaining("save it as UTF-8");
  }

  @Test
  void rotationKeepsPermissionsAndSymbolicLink() throws IOException {
    Path keysetFile = directory.resolve("keyset.json");
    Keysets.createKeyset(keysetFile);
    assertThat(Files.getPosixFilePermissions(keysetFile))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    var permissions = PosixFilePermissions.fromString("r--r-----");
    Files.setPosixFilePermissions(keysetFile, permissions);
    Path link = Files.createSymbolicLink(directory.resolve("link.json"), keysetFile);

    int keyId = Keysets.rotateKeyset(link);

    assertThat(Keysets.readKeyset(keysetFile).getPrimary().getId()).isEqualTo(keyId);
    assertThat(Files.getPosixFilePermissions(keysetFile)).isEqualTo(permissions);
  }
}

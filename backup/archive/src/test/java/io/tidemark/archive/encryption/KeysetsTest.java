package io.tidemark.archive.encryption;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.crypto.tink.KeysetHandle;
import com.google.crypto.tink.TinkJsonProtoKeysetFormat;
import com.google.crypto.tink.aead.AeadConfig;
import com.google.crypto.tink.aead.PredefinedAeadParameters;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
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

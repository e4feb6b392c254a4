package io.tidemark.archive.encryption;

import com.google.common.base.Suppliers;
import com.google.crypto.tink.Aead;
import com.google.crypto.tink.RegistryConfiguration;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/** Authenticated encryption with a keyset file that may be replaced while the process runs. */
final class KeysetEncryption implements Encryption {
  private static final Duration RELOAD_INTERVAL = Duration.ofSeconds(5);

  private final Path keysetFile;
  private final Supplier<Aead> cachedAead;

  KeysetEncryption(Path keysetFile) {
    this.keysetFile = keysetFile;
    this.cachedAead = Suppliers.memoizeWithExpiration(() -> loadAead(keysetFile), RELOAD_INTERVAL);
    var _ = cachedAead.get(); // Reports an unusable file now instead of at the first block.
  }

  private static Aead loadAead(Path keysetFile) {
    try {
      return Keysets.readKeyset(keysetFile).getPrimitive(RegistryConfiguration.get(), Aead.class);
    } catch (GeneralSecurityException e) {
      throw new KeysetException(
          "%s is not an AEAD keyset: %s".formatted(keysetFile, e.getMessage()));
    }
  }

  @Override
  public boolean isEnabled() {
    return true;
  }

  @Override
  public byte[] encrypt(byte[] plaintext, byte[] associatedData) {
    try {
      return cachedAead.get().encrypt(plaintext, associatedData);
    } catch (GeneralSecurityException e) {
      throw new KeysetException(
          "cannot encrypt with keyset %s: %s".formatted(keysetFile, e.getMessage()));
    }
  }

  @Override
  public byte[] decrypt(byte[] ciphertext, byte[] associatedData) {
    // The writer may have loaded a rotated keyset before this process did.
    return tryDecrypt(cachedAead.get(), ciphertext, associatedData)
        .or(() -> tryDecrypt(loadAead(keysetFile), ciphertext, associatedData))
        .orElseThrow(
            () ->
                new KeysetException(
                    "wrong encryption keyset: no key in %s decrypts the backup; it needs every key that the task has used"
                        .formatted(keysetFile)));
  }

  private static Optional<byte[]> tryDecrypt(Aead aead, byte[] ciphertext, byte[] associatedData) {
    try {
      return Optional.of(aead.decrypt(ciphertext, associatedData));
    } catch (GeneralSecurityException e) {
      return Optional.empty();
    }
  }
}

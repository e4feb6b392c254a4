package io.tidemark.archive.encryption;

import com.google.common.base.Suppliers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/** Authenticated encryption with a keyset file that may be replaced while the process runs. */
final class KeysetEncryption implements Encryption {
  private static final Duration RELOAD_INTERVAL = Duration.ofSeconds(5);

  private final Path keysetFile;
  private final Supplier<Keyset> cachedKeyset;

  KeysetEncryption(Path keysetFile) {
    this.keysetFile = keysetFile;
    cachedKeyset = Suppliers.memoizeWithExpiration(() -> new Keyset(keysetFile), RELOAD_INTERVAL);
    var _ = cachedKeyset.get(); // Reports an unusable file now instead of at the first block.
  }

  @Override
  public Optional<Keyset> findKeyset() {
    return Optional.of(cachedKeyset.get());
  }

  @Override
  public boolean isEnabled() {
    return true;
  }

  @Override
  public byte[] encrypt(byte[] plaintext, byte[] associatedData) {
    return cachedKeyset.get().encrypt(plaintext, associatedData);
  }

  @Override
  public byte[] decrypt(byte[] ciphertext, byte[] associatedData) {
    // The writer may have loaded a rotated keyset before this process did.
    return cachedKeyset
        .get()
        .tryDecrypt(ciphertext, associatedData)
        .orElseGet(() -> new Keyset(keysetFile).decrypt(ciphertext, associatedData));
  }
}

package io.tidemark.archive.encryption;

import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** How the blocks and footers of an incarnation are protected. Implementations are thread-safe. */
public interface Encryption {
  /** Stores data in clear. */
  Encryption NONE = new NoEncryption();

  /**
   * Returns encryption with the Tink JSON keyset in {@code keysetFile}, or {@link #NONE} if that is
   * null. The file is read again every few seconds, so a key rotation needs no restart.
   *
   * @throws KeysetException if the file is missing or is not an AEAD keyset
   * @throws KeyServiceException if it is wrapped, and none of its key services opens it
   */
  static Encryption load(@Nullable Path keysetFile) {
    return keysetFile == null ? NONE : new KeysetEncryption(keysetFile);
  }

  boolean isEnabled();

  /** Returns the keyset as it is now, or empty without encryption. */
  Optional<Keyset> findKeyset();

  /** Encrypts {@code plaintext} with the primary key and binds it to {@code associatedData}. */
  byte[] encrypt(byte[] plaintext, byte[] associatedData);

  /** Decrypts with any key of the keyset, or throws {@link KeysetException} if none matches. */
  byte[] decrypt(byte[] ciphertext, byte[] associatedData);
}

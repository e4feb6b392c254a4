package io.tidemark.archive.encryption;

import java.util.Optional;

/** The identity transformation, for tasks without a keyset. */
final class NoEncryption implements Encryption {
  @Override
  public Optional<Keyset> findKeyset() {
    return Optional.empty();
  }

  @Override
  public boolean isEnabled() {
    return false;
  }

  @Override
  public byte[] encrypt(byte[] plaintext, byte[] associatedData) {
    return plaintext;
  }

  @Override
  public byte[] decrypt(byte[] ciphertext, byte[] associatedData) {
    return ciphertext;
  }
}

package io.tidemark.archive.encryption;

import static com.google.common.collect.ImmutableSet.toImmutableSet;

import com.google.crypto.tink.Aead;
import com.google.crypto.tink.KeyStatus;
import com.google.crypto.tink.KeysetHandle;
import com.google.crypto.tink.RegistryConfiguration;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** The content of a keyset file at one moment. Immutable. */
public final class Keyset implements Encryption {
  private final Path file;
  private final KeysetHandle handle;
  private final Aead aead;

  Keyset(Path file) {
    this(file, Keysets.readKeyset(file));
  }

  private Keyset(Path file, KeysetHandle handle) {
    this.file = file;
    this.handle = handle;
    try {
      this.aead = handle.getPrimitive(RegistryConfiguration.get(), Aead.class);
    } catch (GeneralSecurityException e) {
      throw new KeysetException("%s is not an AEAD keyset: %s".formatted(file, e.getMessage()));
    }
  }

  public Path getFile() {
    return file;
  }

  public KeyId getPrimaryKeyId() {
    return KeyId.fromBits(handle.getPrimary().getId());
  }

  /** Returns whether the ciphertexts of the primary key start with its ID. */
  public boolean hasPrimaryKeyPrefix() {
    return handle.getPrimary().getKey().getIdRequirementOrNull() != null;
  }

  /** Returns the keys that can decrypt. */
  public Set<KeyId> listKeyIds() {
    return IntStream.range(0, handle.size())
        .mapToObj(handle::getAt)
        .filter(entry -> entry.getStatus().equals(KeyStatus.ENABLED))
        .map(entry -> KeyId.fromBits(entry.getId()))
        .collect(toImmutableSet());
  }

  /** Returns this keyset with {@code keyId}, which it must list, as the primary key. */
  public Keyset withPrimaryKey(KeyId keyId) {
    KeysetHandle.Builder builder = KeysetHandle.newBuilder(handle);
    IntStream.range(0, handle.size())
        .filter(index -> KeyId.fromBits(handle.getAt(index).getId()).equals(keyId))
        .forEach(index -> builder.getAt(index).makePrimary());
    try {
      return new Keyset(file, builder.build());
    } catch (GeneralSecurityException e) {
      throw new KeysetException(
          "cannot use key %s of %s: %s".formatted(keyId, file, e.getMessage()));
    }
  }

  @Override
  public Optional<Keyset> findKeyset() {
    return Optional.of(this);
  }

  @Override
  public boolean isEnabled() {
    return true;
  }

  @Override
  public byte[] encrypt(byte[] plaintext, byte[] associatedData) {
    try {
      return aead.encrypt(plaintext, associatedData);
    } catch (GeneralSecurityException e) {
      throw new KeysetException(
          "cannot encrypt with keyset %s: %s".formatted(file, e.getMessage()));
    }
  }

  @Override
  public byte[] decrypt(byte[] ciphertext, byte[] associatedData) {
    return tryDecrypt(ciphertext, associatedData)
        .orElseThrow(
            () ->
                new KeysetException(
                    "wrong encryption keyset: %s does not have %s"
                        .formatted(
                            file,
                            KeyId.findInCiphertext(ciphertext)
                                .map(keyId -> "key " + keyId)
                                .orElse("the key"))));
  }

  public Optional<byte[]> tryDecrypt(byte[] ciphertext, byte[] associatedData) {
    try {
      return Optional.of(aead.decrypt(ciphertext, associatedData));
    } catch (GeneralSecurityException _) {
      return Optional.empty();
    }
  }
}

package io.tidemark.archive.encryption;

import java.nio.ByteBuffer;
import java.util.Optional;

/** The ID of a key in a Tink keyset, as the unsigned number that the keyset file shows. */
public record KeyId(long value) implements Comparable<KeyId> {
  /** Tink starts a ciphertext with a version byte, which is 0 or 1, and the key's ID. */
  public static final int PREFIX_BYTES = 1 + Integer.BYTES;

  public static KeyId fromBits(int bits) {
    return new KeyId(Integer.toUnsignedLong(bits));
  }

  /** Returns the key that {@code ciphertext} names. A key of Tink's type RAW adds no prefix. */
  public static Optional<KeyId> findInCiphertext(byte[] ciphertext) {
    return ciphertext.length >= PREFIX_BYTES && (ciphertext[0] == 0 || ciphertext[0] == 1)
        ? Optional.of(fromBits(ByteBuffer.wrap(ciphertext).getInt(1)))
        : Optional.empty();
  }

  @Override
  public int compareTo(KeyId other) {
    return Long.compare(value, other.value);
  }

  @Override
  public String toString() {
    return Long.toString(value);
  }
}

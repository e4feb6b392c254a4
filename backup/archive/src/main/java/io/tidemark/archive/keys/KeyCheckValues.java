package io.tidemark.archive.keys;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.IncarnationId;
import io.tidemark.archive.encryption.KeyId;
import io.tidemark.archive.encryption.Keyset;

/** Lets two servers compare their primary keys without sending a key. */
public final class KeyCheckValues {
  private KeyCheckValues() {}

  /** Returns an empty plaintext, encrypted with the primary key of {@code keyset}. */
  public static byte[] createCheckValue(Keyset keyset, IncarnationId incarnation) {
    return keyset.encrypt(new byte[0], getAssociatedData(incarnation));
  }

  public static boolean matchesPrimaryKey(
      Keyset keyset, IncarnationId incarnation, byte[] checkValue) {
    return keyset.tryDecrypt(checkValue, getAssociatedData(incarnation)).isPresent()
        // Record creation refuses a primary key without a prefix, with a more specific error.
        && (!keyset.hasPrimaryKeyPrefix()
            || KeyId.findInCiphertext(checkValue)
                .filter(keyset.getPrimaryKeyId()::equals)
                .isPresent());
  }

  /** It differs from that of every stored ciphertext, so a caller cannot forge one of those. */
  private static byte[] getAssociatedData(IncarnationId incarnation) {
    return (incarnation + "/key-comparison").getBytes(UTF_8);
  }
}

package io.tidemark.api;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.HexFormat;

/**
 * A digest of a set of live key-value pairs: their count, and the sum modulo 2^64 of their hashes.
 * It does not depend on order, and digests of disjoint sets add up, so nodes compute it in
 * parallel. It detects accidental differences; it is not a cryptographic commitment.
 */
public record StateChecksum(long keyCount, long hashSum) {
  public static final StateChecksum EMPTY = new StateChecksum(0, 0);

  private static final Hasher64 HASHER = Hashing.xxh3_64();

  /** Returns the digest of one pair. */
  public static StateChecksum of(byte[] key, byte[] value) {
    return new StateChecksum(1, hashPair(key, 0, key.length, value, 0, value.length));
  }

  /** Returns what one pair adds to {@code hashSum}, without allocating. */
  public static long hashPair(
      byte[] key, int keyOffset, int keyLength, byte[] value, int valueOffset, int valueLength) {
    return HASHER.hashLongLongToLong(
        HASHER.hashBytesToLong(key, keyOffset, keyLength),
        HASHER.hashBytesToLong(value, valueOffset, valueLength));
  }

  /** Parses the output of {@link #toString}. */
  public static StateChecksum parse(String text) {
    if (!text.matches("[0-9a-f]{32}")) {
      throw new InvalidInputException(
          "checksum must be 32 lowercase hexadecimal digits: '" + text + "'");
    }
    return new StateChecksum(
        HexFormat.fromHexDigitsToLong(text, 0, 16), HexFormat.fromHexDigitsToLong(text, 16, 32));
  }

  public StateChecksum plus(StateChecksum other) {
    return new StateChecksum(keyCount + other.keyCount, hashSum + other.hashSum);
  }

  public StateChecksum minus(StateChecksum other) {
    return new StateChecksum(keyCount - other.keyCount, hashSum - other.hashSum);
  }

  @Override
  public String toString() {
    return "%016x%016x".formatted(keyCount, hashSum);
  }
}

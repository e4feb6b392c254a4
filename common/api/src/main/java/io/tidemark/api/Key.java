package io.tidemark.api;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** An immutable key or range bound. Keys compare as unsigned bytes. */
public final class Key implements Comparable<Key> {
  /** The empty key: the lower bound of the key space. */
  public static final Key MINIMUM = new Key(new byte[0]);

  /** The upper bound of the key space. It is greater than every other key and has no bytes. */
  public static final Key MAXIMUM = new Key(new byte[0]);

  private final byte[] bytes;

  private Key(byte[] bytes) {
    this.bytes = bytes;
  }

  /** Returns a key backed by {@code bytes}, which the caller must not modify afterward. */
  public static Key wrap(byte[] bytes) {
    return new Key(bytes);
  }

  public static Key of(ByteString bytes) {
    return new Key(bytes.toByteArray());
  }

  public static Key ofUtf8(String text) {
    return new Key(text.getBytes(UTF_8));
  }

  public static Key parseHex(String hex) {
    return new Key(HexFormat.of().parseHex(hex));
  }

  /** Returns the backing array, which the caller must not modify. */
  public byte[] getBytes() {
    return bytes;
  }

  public ByteString toByteString() {
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  public String toHex() {
    return HexFormat.of().formatHex(bytes);
  }

  public int size() {
    return bytes.length;
  }

  @SuppressWarnings("ReferenceEquality") // Identity distinguishes MAXIMUM from the empty key.
  public boolean isMaximum() {
    return this == MAXIMUM;
  }

  /** Returns the smallest key that is greater than this one. */
  public Key getSuccessor() {
    checkState(!isMaximum(), "Key.MAXIMUM has no successor");
    return new Key(Arrays.copyOf(bytes, bytes.length + 1));
  }

  @Override
  public int compareTo(Key other) {
    if (isMaximum() || other.isMaximum()) {
      return Boolean.compare(isMaximum(), other.isMaximum());
    }
    return Arrays.compareUnsigned(bytes, other.bytes);
  }

  @Override
  public boolean equals(@Nullable Object object) {
    return object instanceof Key other
        && isMaximum() == other.isMaximum()
        && Arrays.equals(bytes, other.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  /** Returns printable ASCII, with every other byte escaped as {@code \xNN}. */
  @Override
  public String toString() {
    var text = new StringBuilder();
    for (byte value : bytes) {
      if (value >= ' ' && value <= '~' && value != '\\') {
        text.append((char) value);
      } else {
        HexFormat.of().toHexDigits(text.append("\\x"), value);
      }
    }
    return text.toString();
  }
}

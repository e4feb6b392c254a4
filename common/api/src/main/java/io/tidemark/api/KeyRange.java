package io.tidemark.api;

import static com.google.common.collect.Comparators.max;
import static com.google.common.collect.Comparators.min;

import io.tidemark.api.proto.KeyRangeMessage;
import java.util.Arrays;
import java.util.Optional;

/** The non-empty half-open interval {@code [startKey, endKey)}. */
public record KeyRange(Key startKey, Key endKey) implements Comparable<KeyRange> {
  public static final KeyRange ALL = new KeyRange(Key.MINIMUM, Key.MAXIMUM);

  public KeyRange {
    if (startKey.compareTo(endKey) >= 0) {
      throw new InvalidInputException(
          "range start key must be less than its end key: start='%s', end='%s'"
              .formatted(startKey, endKey));
    }
  }

  /** Returns the range in its serialized convention: an empty {@code endKey} is unbounded. */
  public static KeyRange ofBounds(Key startKey, Key endKey) {
    return new KeyRange(startKey, endKey.size() == 0 ? Key.MAXIMUM : endKey);
  }

  /** Returns the range between two UTF-8 keys. An empty {@code endKey} is unbounded. */
  public static KeyRange ofUtf8(String startKey, String endKey) {
    return ofBounds(Key.ofUtf8(startKey), Key.ofUtf8(endKey));
  }

  /** Returns the range that contains only {@code key}. */
  public static KeyRange ofKey(Key key) {
    return new KeyRange(key, key.getSuccessor());
  }

  /** Returns the range of all keys that start with {@code prefix}. */
  public static KeyRange ofPrefix(Key prefix) {
    byte[] bytes = prefix.getBytes();
    for (int index = bytes.length - 1; index >= 0; index--) {
      if (bytes[index] != (byte) 0xff) {
        byte[] end = Arrays.copyOf(bytes, index + 1);
        end[index]++;
        return new KeyRange(prefix, Key.wrap(end));
      }
    }
    return new KeyRange(prefix, Key.MAXIMUM);
  }

  public static KeyRange fromMessage(KeyRangeMessage message) {
    return ofBounds(Key.of(message.getStartKey()), Key.of(message.getEndKey()));
  }

  public KeyRangeMessage toMessage() {
    return KeyRangeMessage.newBuilder()
        .setStartKey(startKey.toByteString())
        .setEndKey(endKey.toByteString())
        .build();
  }

  public boolean contains(Key key) {
    return startKey.compareTo(key) <= 0 && key.compareTo(endKey) < 0;
  }

  public boolean encloses(KeyRange other) {
    return startKey.compareTo(other.startKey) <= 0 && other.endKey.compareTo(endKey) <= 0;
  }

  public boolean overlaps(KeyRange other) {
    return startKey.compareTo(other.endKey) < 0 && other.startKey.compareTo(endKey) < 0;
  }

  public Optional<KeyRange> intersect(KeyRange other) {
    return overlaps(other)
        ? Optional.of(new KeyRange(max(startKey, other.startKey), min(endKey, other.endKey)))
        : Optional.empty();
  }

  /** Orders by start key, then by end key. */
  @Override
  public int compareTo(KeyRange other) {
    int order = startKey.compareTo(other.startKey);
    return order != 0 ? order : endKey.compareTo(other.endKey);
  }

  /** Returns {@code START..END}, with an empty side where the range is unbounded. */
  @Override
  public String toString() {
    return startKey + ".." + endKey;
  }
}

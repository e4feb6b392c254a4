package io.tidemark.cli.kv;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.client.Transaction;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * One validated input line of {@code kv apply}.
 *
 * @param id any JSON value, which the result repeats
 * @param writes the new value of each key, where empty is a delete
 * @param expectedValues the value that each key must have at the commit, where empty is absent
 */
record TransactionLine(
    JsonNode id,
    Map<Key, Optional<ByteString>> writes,
    Map<Key, Optional<ByteString>> expectedValues) {
  /** {@code key} differs from its expected value. */
  static final class ConditionFailedException extends RuntimeException {
    final transient Key key;

    ConditionFailedException(Key key) {
      super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
      this.key = key;
    }
  }

  private static final int KEY_OVERHEAD_BYTES = 256;

  /** Includes the thread of a line that waits. */
  private static final int LINE_OVERHEAD_BYTES = 1024;

  Set<Key> getKeys() {
    return Sets.union(writes.keySet(), expectedValues.keySet());
  }

  int estimateHeapBytes() {
    return LINE_OVERHEAD_BYTES
        + Stream.concat(writes.entrySet().stream(), expectedValues.entrySet().stream())
            .mapToInt(
                entry ->
                    KEY_OVERHEAD_BYTES
                        + entry.getKey().size()
                        + entry.getValue().map(ByteString::size).orElse(0))
            .sum();
  }

  /**
   * Checks the expected values, locks their keys so that they hold at the commit, and buffers the
   * writes.
   *
   * @throws ConditionFailedException for the first expected key that has another value
   */
  void bufferWrites(Transaction transaction) {
    if (expectedValues.isEmpty()) {
      transaction.markBlind();
    } else {
      Map<Key, ByteString> values = transaction.getAll(expectedValues.keySet());
      expectedValues.forEach(
          (key, expected) -> {
            if (!expected.equals(Optional.ofNullable(values.get(key)))) {
              throw new ConditionFailedException(key);
            }
            transaction.requireUnchanged(key);
          });
    }
    writes.forEach(
        (key, value) ->
            value.ifPresentOrElse(
                bytes -> transaction.put(key, bytes), () -> transaction.delete(key)));
  }
}

package io.tidemark.cli.kv;

import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.client.Transaction;
import java.util.Map;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/**
 * One validated input line of {@code kv apply}.
 *
 * @param id any JSON value, which the result repeats
 * @param writes the new value of each key, where empty is a delete
 */
record TransactionLine(JsonNode id, Map<Key, Optional<ByteString>> writes) {
  private static final int WRITE_OVERHEAD_BYTES = 256;

  int estimateHeapBytes() {
    return writes.entrySet().stream()
        .mapToInt(
            write ->
                WRITE_OVERHEAD_BYTES
                    + write.getKey().size()
                    + write.getValue().map(ByteString::size).orElse(0))
        .sum();
  }

  void bufferWrites(Transaction transaction) {
    writes.forEach(
        (key, value) ->
            value.ifPresentOrElse(
                bytes -> transaction.put(key, bytes), () -> transaction.delete(key)));
  }
}

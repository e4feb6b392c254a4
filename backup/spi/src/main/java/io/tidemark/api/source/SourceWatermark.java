package io.tidemark.api.source;

import com.google.protobuf.ByteString;
import java.util.List;

/**
 * States that nothing more can commit at or below {@code version}.
 *
 * @param historyId identifies the store's history. It differs after the store is replaced, so that
 *     its versions are not taken for a continuation.
 * @param positions for each partition, an opaque position of at most about 100 bytes that precedes
 *     every commit above {@code version}
 */
public record SourceWatermark(String historyId, long version, List<ByteString> positions) {
  public SourceWatermark {
    positions = List.copyOf(positions);
  }
}

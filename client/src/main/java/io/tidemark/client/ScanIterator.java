package io.tidemark.client;

import com.google.common.collect.AbstractIterator;
import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.proto.ChangeMessage;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.ScanResponse;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Puts the responses of a parallel scan into key order, in bounded memory. Not thread-safe. */
final class ScanIterator extends AbstractIterator<KeyValue> {
  private static final int RESPONSE_BYTES = 512 << 10;
  private static final int MAX_BUFFERED_BYTES = 32 << 20;

  private final RangeReader reader;
  private final NavigableMap<Key, ByteString> buffer = new TreeMap<>();
  private int bufferedBytes;
  private Key firstUnreadKey = Key.MINIMUM;

  ScanIterator(ClientContext context, KeyRanges ranges, long readTs) {
    reader =
        new RangeReader(
            context,
            ranges,
            readTs,
            request -> KvOperation.newBuilder().setScan(request.setMaxBytes(RESPONSE_BYTES)));
  }

  @Override
  protected @Nullable KeyValue computeNext() {
    while (buffer.isEmpty() || buffer.firstKey().compareTo(firstUnreadKey) >= 0) {
      if (reader.isFinished()) {
        return endOfData();
      }
      fillBuffer();
    }
    Map.Entry<Key, ByteString> entry = buffer.pollFirstEntry();
    bufferedBytes -= entry.getKey().size() + entry.getValue().size();
    return new KeyValue(entry.getKey(), entry.getValue());
  }

  private void fillBuffer() {
    int groupCount = Math.max(1, (MAX_BUFFERED_BYTES - bufferedBytes) / RESPONSE_BYTES);
    for (ScanResponse response : reader.readResponses(groupCount)) {
      for (ChangeMessage pair : response.getPairsList()) {
        buffer.put(Key.of(pair.getKey()), pair.getValue());
        bufferedBytes += pair.getKey().size() + pair.getValue().size();
      }
    }
    firstUnreadKey = reader.findFirstUnreadKey();
  }
}

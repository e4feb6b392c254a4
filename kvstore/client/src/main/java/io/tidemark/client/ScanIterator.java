package io.tidemark.client;

import com.google.common.collect.AbstractIterator;
import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.proto.ChangeMessage;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.ScanResponse;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Puts the responses of a parallel scan into key order, in bounded memory. Not thread-safe. */
final class ScanIterator extends AbstractIterator<KeyValue> {
  private static final int MIN_RESPONSE_BYTES = 512 << 10;
  private static final int MAX_RESPONSE_BYTES = 4 << 20;
  private static final int MAX_BUFFERED_BYTES = 32 << 20;

  private final RangeReader reader;
  private final NavigableMap<Key, ByteString> buffer = new TreeMap<>();
  private int bufferedBytes;
  private int responseBytes = MIN_RESPONSE_BYTES;
  private Key firstUnreadKey = Key.MINIMUM;

  ScanIterator(ClientContext context, KeyRanges ranges, long readTs) {
    reader =
        new RangeReader(
            context,
            ranges,
            readTs,
            request -> KvOperation.newBuilder().setScan(request.setMaxBytes(responseBytes)));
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
    int groupCount = Math.max(1, (MAX_BUFFERED_BYTES - bufferedBytes) / responseBytes);
    List<ScanResponse> responses = reader.readResponses(groupCount);
    for (ScanResponse response : responses) {
      for (ChangeMessage pair : response.getPairsList()) {
        buffer.put(Key.of(pair.getKey()), pair.getValue());
        bufferedBytes += pair.getKey().size() + pair.getValue().size();
      }
    }
    firstUnreadKey = reader.findFirstUnreadKey();
    // Large regions need large responses from few groups, and small regions the reverse.
    boolean isTruncated = responses.stream().anyMatch(ScanResponse::hasResumeKey);
    responseBytes =
        Math.clamp(
            isTruncated ? responseBytes * 2L : responseBytes / 2,
            MIN_RESPONSE_BYTES,
            MAX_RESPONSE_BYTES);
  }
}

package io.tidemark.client;

import com.google.common.base.Stopwatch;
import com.google.common.collect.AbstractIterator;
import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Limits;
import io.tidemark.api.proto.ChangeMessage;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.ScanResponse;
import java.time.Duration;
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

  /** After a slower round the responses shrink, so that the next one does not time out. */
  private final Duration maxRoundDuration;

  private final NavigableMap<Key, ByteString> buffer = new TreeMap<>();
  private int bufferedBytes;
  private int responseBytes = MIN_RESPONSE_BYTES;
  private Key firstUnreadKey = Key.MINIMUM;

  ScanIterator(ClientContext context, KeyRanges ranges, long readTs, ReadTimestamp timestamp) {
    maxRoundDuration = context.config().attemptTimeout().dividedBy(2);
    reader =
        new RangeReader(
            context,
            ranges,
            readTs,
            request ->
                KvOperation.newBuilder()
                    .setScan(timestamp.describeScan(request, readTs).setMaxBytes(responseBytes)));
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
    bufferedBytes -= estimateHeapBytes(entry.getKey(), entry.getValue());
    return new KeyValue(entry.getKey(), entry.getValue());
  }

  private void fillBuffer() {
    int groupCount = (MAX_BUFFERED_BYTES - bufferedBytes) / responseBytes;
    // The first group is read even if the buffer is full. Its later ranges would stay in the
    // buffer, so only a response of the minimum size may include them.
    reader.setMaxRangeCount(
        groupCount < 1 && responseBytes > MIN_RESPONSE_BYTES ? 1 : Integer.MAX_VALUE);
    var stopwatch = Stopwatch.createStarted();
    List<ScanResponse> responses = reader.readResponses(Math.max(1, groupCount));
    boolean isSlow = stopwatch.elapsed().compareTo(maxRoundDuration) > 0;
    for (ScanResponse response : responses) {
      for (ChangeMessage pair : response.getPairsList()) {
        Key key = Key.of(pair.getKey());
        buffer.put(key, pair.getValue());
        bufferedBytes += estimateHeapBytes(key, pair.getValue());
      }
    }
    firstUnreadKey = reader.findFirstUnreadKey();
    // Large regions need large responses from few groups, and small regions the reverse.
    boolean isTruncated = responses.stream().anyMatch(ScanResponse::hasResumeKey);
    responseBytes =
        Math.clamp(
            isTruncated && !isSlow ? responseBytes * 2L : responseBytes / 2,
            MIN_RESPONSE_BYTES,
            MAX_RESPONSE_BYTES);
  }

  private static int estimateHeapBytes(Key key, ByteString value) {
    return Limits.SCANNED_ROW_OVERHEAD_BYTES + key.size() + value.size();
  }
}

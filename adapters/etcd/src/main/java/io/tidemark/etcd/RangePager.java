package io.tidemark.etcd;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.etcd.EtcdClient.TooLargeException;
import io.tidemark.etcd.EtcdErrors.DeadlineException;
import io.tidemark.etcd.proto.KeyValue;
import io.tidemark.etcd.proto.RangeRequest;
import io.tidemark.etcd.proto.RangeResponse;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Chooses the row limit and the end key of each page of a scan. Thread-safe.
 *
 * <p>etcd visits every key of a request's range, whatever the limit. If each page ended at the end
 * of the range, a scan would take quadratic time. So a page that follows another ends at twice that
 * page's distance in the key space.
 */
final class RangePager {
  private static final int MAX_PAGE_ROW_COUNT = 50_000;

  /** The number of interleaved scans whose pages stay bounded. */
  private static final int MAX_SCAN_COUNT = 64;

  /** A distance between keys that are read as big-endian numbers of {@code byteCount} bytes. */
  private record KeyDistance(BigInteger value, int byteCount) {
    static KeyDistance between(ByteString first, ByteString last) {
      int byteCount = Math.max(first.size(), last.size());
      BigInteger value = toNumber(last, byteCount).subtract(toNumber(first, byteCount));
      return new KeyDistance(value.add(BigInteger.ONE), byteCount);
    }

    KeyDistance shiftLeft(int bitCount) {
      return new KeyDistance(value.shiftLeft(bitCount), byteCount);
    }

    /** Returns a key above {@code key}, or empty if the sum is beyond all keys. */
    Optional<Key> addTo(Key key) {
      BigInteger sum = toNumber(key.toByteString(), byteCount).add(value);
      if (sum.bitLength() > Byte.SIZE * byteCount) {
        return Optional.empty();
      }
      // The additional bit keeps the leading zero bytes.
      byte[] bytes = sum.setBit(Byte.SIZE * byteCount).toByteArray();
      return Optional.of(Key.wrap(Arrays.copyOfRange(bytes, 1, bytes.length)));
    }

    private static BigInteger toNumber(ByteString key, int byteCount) {
      return new BigInteger(1, Arrays.copyOf(key.toByteArray(), byteCount));
    }
  }

  /** By the start key of the next page of each recent scan. */
  private final Cache<Key, KeyDistance> distances =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MAX_SCAN_COUNT).build();

  /** etcd limits a page by rows, so the limit in bytes is met through the previous page's mean. */
  private volatile long meanRowBytes = 64 << 10;

  /** Falls after a page that was too large or too slow, and doubles after each other one. */
  private volatile long maxRowCount = MAX_PAGE_ROW_COUNT;

  /**
   * Returns the first pairs of {@code range}, up to about {@code maxBytes}. The result is empty
   * only if the range is.
   */
  List<KeyValue> readPage(
      KeyRange range, int maxBytes, Function<RangeRequest.Builder, RangeResponse> sender) {
    KeyDistance distance = distances.getIfPresent(range.startKey());
    Key startKey = range.startKey();
    for (int growthBitCount = 2; ; growthBitCount++) {
      Key endKey =
          distance == null
              ? range.endKey()
              : distance.addTo(startKey).filter(range::contains).orElse(range.endKey());
      RangeResponse response = sendRequest(startKey, endKey, maxBytes, sender);
      List<KeyValue> pairs = response.getKvsList();
      if (!pairs.isEmpty()) {
        boolean isFull = response.getCount() > pairs.size();
        distances.put(
            Key.of(pairs.getLast().getKey()).getSuccessor(),
            isFull || distance == null
                ? KeyDistance.between(pairs.getFirst().getKey(), pairs.getLast().getKey())
                    .shiftLeft(1)
                : distance.shiftLeft(2));
        return pairs;
      } else if (distance == null || endKey.equals(range.endKey())) {
        return pairs;
      }
      startKey = endKey;
      distance = distance.shiftLeft(growthBitCount);
    }
  }

  private RangeResponse sendRequest(
      Key startKey,
      Key endKey,
      int maxBytes,
      Function<RangeRequest.Builder, RangeResponse> sender) {
    ByteString endBytes = endKey.toByteString();
    if (endBytes.equals(EtcdClient.ZERO_BYTE)) {
      return RangeResponse.getDefaultInstance();
    }
    var request =
        RangeRequest.newBuilder()
            .setKey(startKey.size() == 0 ? EtcdClient.ZERO_BYTE : startKey.toByteString())
            .setRangeEnd(endBytes.isEmpty() ? EtcdClient.ZERO_BYTE : endBytes)
            .setLimit(Math.clamp(maxBytes / meanRowBytes, 1, maxRowCount));
    while (true) {
      try {
        RangeResponse response = sender.apply(request);
        if (response.getKvsCount() > 0) {
          meanRowBytes = response.getSerializedSize() / response.getKvsCount();
          maxRowCount = Math.min(2 * maxRowCount, MAX_PAGE_ROW_COUNT);
        }
        return response;
      } catch (TooLargeException | DeadlineException e) {
        if (request.getLimit() == 1) {
          throw e;
        }
        request.setLimit(Math.ceilDiv(request.getLimit(), 16));
        maxRowCount = request.getLimit();
      }
    }
  }
}

package io.tidemark.etcd;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.etcd.proto.KeyValue;
import io.tidemark.etcd.proto.RangeRequest;
import io.tidemark.etcd.proto.RangeResponse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scans a sorted list that counts the keys which etcd would visit. */
class RangePagerTest {
  private static final ByteString VALUE = ByteString.copyFrom(new byte[1000]);

  private final Random random = new Random(1);
  private List<Key> keys = List.of();
  private long visitCount;
  private long requestCount;

  /** With unbounded pages, these 2,000 pages visit each key 1,000 times. */
  @ParameterizedTest
  @ValueSource(strings = {"decimal", "binary", "paths"})
  void visitsEachKeyAFewTimes(String shape) {
    keys =
        IntStream.range(0, 200_000)
            .mapToObj(index -> createKey(shape, index))
            .sorted()
            .distinct()
            .toList();

    assertThat(scanKeys(KeyRange.ALL, 100 * VALUE.size())).isEqualTo(keys);

    assertThat(visitCount).isLessThan(12L * keys.size());
    assertThat(requestCount).isLessThan(10_000);
  }

  @Test
  void returnsExactlyTheKeysOfEachRange() {
    for (int round = 0; round < 500; round++) {
      keys = IntStream.range(0, 60).mapToObj(_ -> createExtremeKey()).sorted().distinct().toList();
      Key startKey = keys.get(random.nextInt(keys.size() / 2));
      KeyRange range = round % 2 == 0 ? KeyRange.ALL : new KeyRange(startKey, keys.getLast());

      assertThat(scanKeys(range, random.nextInt(1, 5000)))
          .isEqualTo(keys.stream().filter(range::contains).toList());
    }
  }

  private Key createKey(String shape, int index) {
    return switch (shape) {
      case "decimal" -> Key.ofUtf8("payment/%08d".formatted(index));
      case "binary" -> {
        byte[] bytes = new byte[16];
        random.nextBytes(bytes);
        yield Key.wrap(bytes);
      }
      default ->
          Key.ofUtf8(
              "/registry/%s/namespace-%d/name-%x"
                  .formatted(
                      List.of("events", "pods", "secrets").get(index % 3),
                      (int) Math.pow(300, random.nextDouble()),
                      random.nextInt()));
    };
  }

  /** Returns a key of the bytes at which an addition carries. */
  private Key createExtremeKey() {
    byte[] bytes = new byte[random.nextInt(1, 6)];
    for (int index = 0; index < bytes.length; index++) {
      bytes[index] = (byte) random.nextInt(-2, 2);
    }
    return Key.wrap(bytes);
  }

  private List<Key> scanKeys(KeyRange range, int maxBytes) {
    var pager = new RangePager();
    List<Key> result = new ArrayList<>();
    Key startKey = range.startKey();
    while (range.contains(startKey)) {
      List<KeyValue> page =
          pager.readPage(new KeyRange(startKey, range.endKey()), maxBytes, this::answerRequest);
      if (page.isEmpty()) {
        break;
      }
      page.forEach(pair -> result.add(Key.of(pair.getKey())));
      startKey = result.getLast().getSuccessor();
    }
    return result;
  }

  private RangeResponse answerRequest(RangeRequest.Builder request) {
    int firstIndex = findIndex(request.getKey());
    int endIndex =
        request.getRangeEnd().equals(EtcdClient.ZERO_BYTE)
            ? keys.size()
            : findIndex(request.getRangeEnd());
    requestCount++;
    visitCount += endIndex - firstIndex;
    var response = RangeResponse.newBuilder().setCount(endIndex - firstIndex);
    keys.subList(firstIndex, endIndex).stream()
        .limit(request.getLimit())
        .forEach(key -> response.addKvsBuilder().setKey(key.toByteString()).setValue(VALUE));
    return response.build();
  }

  private int findIndex(ByteString key) {
    int index = Collections.binarySearch(keys, Key.of(key));
    return index < 0 ? -index - 1 : index;
  }
}

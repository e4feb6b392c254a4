package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Timestamps;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.KvError;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.KvResult;
import io.tidemark.api.proto.RangeRoute;
import io.tidemark.api.proto.ScanRequest;
import io.tidemark.api.proto.ScanResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Spliterator;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads ranges from groups that return short pages, fail at random and keep exchanging regions. */
class SnapshotTest {
  private static final int REGION_COUNT = 20;
  private static final int PAGE_KEY_COUNT = 7;
  private static final List<Key> KEYS =
      IntStream.range(0, 10 * REGION_COUNT).mapToObj("%03d"::formatted).map(Key::ofUtf8).toList();
  private static final KeyRanges RANGES =
      KeyRanges.of(KeyRange.ofUtf8("", "055"), KeyRange.ofUtf8("083", ""));

  @AutoClose private final FakeCluster cluster = new FakeCluster();
  @AutoClose private final TidemarkClient client = cluster.connectClient(Map.of());
  private final List<RangeRoute> regions = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void readsEachKeyOnceWhileRegionsMove(long seed) {
    var random = new Random(seed);
    for (int index = 0; index < REGION_COUNT; index++) {
      regions.add(
          FakeCluster.createRoute(
              index == 0 ? "" : "%02d".formatted(index),
              index == REGION_COUNT - 1 ? "" : "%02d".formatted(index + 1),
              index % 3));
    }
    cluster.routes = List.copyOf(regions);
    cluster.handler = (_, operation) -> handleRead(operation, random);
    List<Key> expectedKeys = KEYS.stream().filter(RANGES::contains).toList();

    Snapshot snapshot = client.openSnapshot();

    assertThat(snapshot.scan(RANGES).map(KeyValue::key)).containsExactlyElementsOf(expectedKeys);
    assertThat(snapshot.computeChecksum(RANGES).keyCount()).isEqualTo(expectedKeys.size());
  }

  @Test
  void parallelScanKeepsTheKeyOrder() {
    assertThat(
            client
                .openSnapshot()
                .scan(RANGES)
                .parallel()
                .spliterator()
                .hasCharacteristics(Spliterator.ORDERED))
        .isTrue();
  }

  @Test
  void scanOnAClosedClientFailsAtOnce() {
    Snapshot snapshot;
    try (var reader = cluster.connectClient(Map.of())) {
      snapshot = reader.openSnapshot();
    }

    assertThatThrownBy(() -> snapshot.scan(RANGES).findFirst()).hasMessage("the client is closed");
  }

  @Test
  void usesAResponseThatArrivesAfterTheAttemptTimeout() {
    cluster.routes = List.of(FakeCluster.createRoute("", "", 1));
    var redirectCount = new Semaphore(0);
    cluster.handler =
        (node, _) -> {
          if (node.equals("second")) {
            redirectCount.release();
            return FakeCluster.createError(
                KvError.Code.NOT_LEADER, error -> error.setLeaderNode("first"));
          }
          // The leader answers only after the client has given it up and asked another replica.
          redirectCount.acquireUninterruptibly();
          return readPage(KeyRanges.of(KeyRange.ofUtf8("", "003")));
        };

    try (var reader = cluster.connectClient(Map.of("client.attempt_timeout", "200ms"))) {
      assertThat(reader.openSnapshot().scan(KeyRanges.of(KeyRange.ofUtf8("", "003")))).hasSize(3);
    } finally {
      redirectCount.release(Short.MAX_VALUE);
    }
  }

  @Test
  void rejectsFutureTimestamp() {
    assertThatThrownBy(() -> client.openSnapshot(Timestamps.fromMillis(2000)))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("is in the future");
  }

  @Test
  void failsInsteadOfSkippingRangeWithoutRoute() {
    cluster.routes = List.of();
    long timestamp = client.fetchTimestamp();
    try (var reader = cluster.connectClient(Map.of("client.operation_timeout", "1s"))) {
      assertThatThrownBy(() -> reader.openSnapshot(timestamp).computeChecksum(KeyRanges.ALL))
          .isInstanceOf(UnavailableException.class);
    }
  }

  /** Moves one region, which placement learns of only at the next read. */
  private synchronized KvResult handleRead(KvOperation operation, Random random) {
    cluster.routes = List.copyOf(regions);
    int index = random.nextInt(REGION_COUNT);
    regions.set(index, regions.get(index).toBuilder().setGroup(random.nextInt(3)).build());
    if (random.nextInt(10) == 0) {
      return FakeCluster.createError(KvError.Code.UNAVAILABLE, error -> error);
    }
    var heldRanges =
        new KeyRanges(
            regions.stream()
                .filter(region -> region.getGroup() == operation.getGroup())
                .map(region -> KeyRange.fromMessage(region.getRange()))
                .toList());
    ScanRequest request = operation.hasScan() ? operation.getScan() : operation.getChecksum();
    return readPage(KeyRanges.fromMessages(request.getRangesList()).intersect(heldRanges));
  }

  private static KvResult readPage(KeyRanges ranges) {
    var response = ScanResponse.newBuilder();
    KeyRanges coveredRanges = ranges;
    for (Key key : Iterables.filter(KEYS, ranges::contains)) {
      if (response.getPairsCount() == PAGE_KEY_COUNT) {
        response.setResumeKey(key.toByteString());
        coveredRanges = ranges.intersect(new KeyRange(Key.MINIMUM, key));
        break;
      }
      response.addPairs(new Change(key, 1, ByteString.EMPTY).toMessage());
    }
    response.setKeyCount(response.getPairsCount()).addAllCoveredRanges(coveredRanges.toMessages());
    return KvResult.newBuilder().setScan(response).build();
  }

  @Test
  void scanOfInterleavedRegionsBuffersLittleOfEachGroup() {
    int groupCount = 48;
    int rowsPerRegion = 9;
    int rowCount = 6 * groupCount * rowsPerRegion;
    ByteString value = ByteString.copyFrom(new byte[100_000]);
    List<Key> keys =
        IntStream.rangeClosed(0, rowCount).mapToObj("%05d"::formatted).map(Key::ofUtf8).toList();
    cluster.routes =
        IntStream.range(0, rowCount / rowsPerRegion)
            .mapToObj(
                index ->
                    FakeCluster.createRoute(
                        "%05d".formatted(index * rowsPerRegion),
                        "%05d".formatted((index + 1) * rowsPerRegion),
                        1 + index % groupCount))
            .toList();
    var bufferedBytes = new AtomicLong();
    var peakBytes = new AtomicLong();
    cluster.handler =
        (_, operation) -> {
          KeyRanges ranges = KeyRanges.fromMessages(operation.getScan().getRangesList());
          var response = ScanResponse.newBuilder();
          for (Key key : keys.stream().filter(ranges::contains).toList()) {
            if (response.getPairsCount() * value.size() >= operation.getScan().getMaxBytes()) {
              response.setResumeKey(key.toByteString());
              ranges = ranges.intersect(new KeyRange(Key.MINIMUM, key));
              break;
            }
            response.addPairsBuilder().setKey(key.toByteString()).setValue(value);
            peakBytes.accumulateAndGet(bufferedBytes.addAndGet(value.size()), Math::max);
          }
          return KvResult.newBuilder()
              .setScan(response.addAllCoveredRanges(ranges.toMessages()))
              .build();
        };

    List<Key> scannedKeys = new ArrayList<>();
    client
        .openSnapshot()
        .scan(KeyRanges.of(new KeyRange(keys.getFirst(), keys.getLast())))
        .forEach(
            row -> {
              scannedKeys.add(row.key());
              bufferedBytes.addAndGet(-row.value().size());
            });

    assertThat(scannedKeys).isEqualTo(keys.subList(0, rowCount));
    assertThat(peakBytes).hasValueLessThan((36L << 20) + groupCount * (512L << 10));
  }
}

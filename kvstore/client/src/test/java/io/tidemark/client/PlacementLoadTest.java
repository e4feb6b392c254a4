package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Route;
import io.tidemark.api.proto.KvError;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.LockInfo;
import io.tidemark.runtime.concurrent.Deadlines;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Checks that a client's demand on placement does not grow with its number of operations. */
class PlacementLoadTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @AutoClose private final FakeCluster cluster = new FakeCluster();

  @AutoClose
  private final TidemarkClient client =
      cluster.connectClient(Map.of("client.attempt_timeout", "30s"));

  private final AtomicInteger lookupCount = new AtomicInteger();

  @Test
  void concurrentMissesShareLookupsOfSlowPlacement() {
    cluster.beforeListRoutes =
        () -> {
          lookupCount.incrementAndGet();
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(300));
        };

    List<CompletableFuture<CommitResult>> results =
        IntStream.range(0, 1000)
            .mapToObj(index -> Key.ofUtf8("key" + index))
            .map(key -> client.runTransactionAsync(transaction -> transaction.delete(key)))
            .toList();

    assertThat(results)
        .map(CompletableFuture::join)
        .hasOnlyElementsOfType(CommitResult.Committed.class);
    assertThat(lookupCount).hasValueLessThan(10);
  }

  @Test
  void distantKeysOfOneRequestShareLookup() {
    cluster.routes =
        IntStream.range(10_000, 20_000)
            .mapToObj(
                index -> FakeCluster.createRoute("k" + index, "k" + (index + 1), 1 + index % 3))
            .toList();
    cluster.beforeListRoutes = lookupCount::incrementAndGet;
    List<Key> keys =
        IntStream.range(100, 200).mapToObj(index -> Key.ofUtf8("k" + 100 * index)).toList();

    assertThat(client.openSnapshot().getAll(keys)).isEmpty();

    assertThat(lookupCount).hasValueLessThan(3);
    assertThat(cluster.listOperations(KvOperation::hasGet)).hasSameSizeAs(keys);
  }

  @Test
  void locatesManyRestoreRangesInOneLookup() {
    cluster.beforeListRoutes = lookupCount::incrementAndGet;
    var ranges = KeyRanges.of(KeyRange.ofUtf8("a", "b"), KeyRange.ofUtf8("k", "p"));

    assertThat(
            client
                .getRouteCache()
                .locateRanges(ranges, Deadlines.createDeadline(Duration.ofSeconds(60))))
        .map(Route::toMessage)
        .containsExactly(
            FakeCluster.createRoute("a", "b", 1),
            FakeCluster.createRoute("k", "m", 1),
            FakeCluster.createRoute("m", "p", 2));
    assertThat(lookupCount).hasValue(1);
  }

  @Test
  void retriesLookupThatPlacementSheds() {
    cluster.beforeListRoutes =
        () -> {
          if (lookupCount.incrementAndGet() < 3) {
            throw Status.RESOURCE_EXHAUSTED.asRuntimeException();
          }
        };

    assertThat(client.openSnapshot().get(Key.ofUtf8("a"))).isEmpty();
  }

  @Test
  void looksUpPrimaryOnlyIfHintIsWrong() {
    assertThat(client.openSnapshot().get(Key.ofUtf8("x"))).isEmpty(); // Caches only group 2.
    cluster.beforeListRoutes = lookupCount::incrementAndGet;
    var group = new GroupId(2);
    ByteString primaryKey = ByteString.copyFromUtf8("a");
    List<LockInfo> locks =
        List.of(LockInfo.newBuilder().setPrimaryKey(primaryKey).setPrimaryGroup(2).build());

    assertThat(client.getLockResolver().pushLocks(group, locks, 9, TIMEOUT)).isEmpty();
    assertThat(lookupCount).hasValue(0);

    cluster.scriptResults(
        KvOperation::hasCheckTransaction,
        FakeCluster.createError(KvError.Code.WRONG_GROUP, error -> error.setKey(primaryKey)));
    assertThat(client.getLockResolver().pushLocks(group, locks, 9, TIMEOUT)).isEmpty();
    assertThat(cluster.listOperations(KvOperation::hasCheckTransaction))
        .map(KvOperation::getGroup)
        .containsExactly(2, 2, 1);
  }
}

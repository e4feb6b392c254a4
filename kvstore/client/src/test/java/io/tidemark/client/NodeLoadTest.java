package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.api.Key;
import io.tidemark.api.proto.GetRequest;
import io.tidemark.api.proto.KvError;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.KvResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Checks that a slow or overloaded node does not make the client send more. */
class NodeLoadTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Key KEY = Key.ofUtf8("a");

  @AutoClose private final FakeCluster cluster = new FakeCluster();

  @Test
  void doesNotResendToNodeThatAnswersOtherOperations() {
    cluster.scriptResults(KvOperation::hasPrewrite, (KvResult) null);
    try (var client = cluster.connectClient(Map.of("client.attempt_timeout", "3s"))) {
      Snapshot snapshot = client.openSnapshot();
      assertThat(snapshot.get(KEY)).isEmpty();
      client.runTransactionAsync(transaction -> transaction.delete(KEY));

      await()
          .during(Duration.ofSeconds(5))
          .atMost(TIMEOUT)
          .until(() -> snapshot.get(KEY).isEmpty());

      assertThat(cluster.listOperations(KvOperation::hasPrewrite)).hasSize(1);
    }
  }

  @Test
  void commitPassesReadsThatFillWindow() {
    cluster.handler =
        (_, operation) -> operation.hasGet() ? null : FakeCluster.createSuccess(operation);
    try (var client = cluster.connectClient(Map.of("client.attempt_timeout", "30s"))) {
      Transaction writer = client.beginTransaction();
      writer.delete(KEY);
      writer.prepare();
      for (int index = 0; index < SendWindow.INITIAL_SIZE + 500; index++) {
        client.runTransactionAsync(reader -> assertThat(reader.getSnapshot().get(KEY)).isEmpty());
      }
      await()
          .atMost(TIMEOUT)
          .until(
              () -> cluster.listOperations(KvOperation::hasGet).size() >= SendWindow.INITIAL_SIZE);

      assertThat(cluster.listOperations(KvOperation::hasGet)).hasSize(SendWindow.INITIAL_SIZE);
      assertThat(writer.commit()).isInstanceOf(CommitResult.Committed.class);
    }
  }

  @Test
  void waitsForNewRouteInsteadOfRetryingOldGroup() {
    KvResult wrongGroup =
        FakeCluster.createError(
            KvError.Code.WRONG_GROUP, error -> error.setKey(KEY.toByteString()));
    cluster.handler =
        (_, operation) ->
            operation.getGroup() == 1 ? wrongGroup : FakeCluster.createSuccess(operation);
    var lookupCount = new AtomicInteger();
    cluster.beforeListRoutes =
        () -> {
          if (lookupCount.incrementAndGet() == 6) {
            cluster.routes = List.of(FakeCluster.createRoute("", "", 2));
          }
        };
    try (var client = cluster.connectClient(Map.of("client.attempt_timeout", "30s"))) {
      assertThat(client.openSnapshot().get(KEY)).isEmpty();
    }

    assertThat(cluster.listOperations(operation -> operation.getGroup() == 1)).hasSizeLessThan(4);
  }

  @Test
  void windowHalvesOncePerBurstOfRejectionsAndGrowsBack() {
    var window = new SendWindow();
    KvResult rejection = FakeCluster.createError(KvError.Code.OVERLOADED, error -> error);

    LongStream.range(0, 100)
        .forEach(
            id -> window.recordResult(rejection.toBuilder().setId(id).build(), 40, 400, false));
    assertThat(List.of(19, 20)).map(window::admitsNewWork).containsExactly(true, false);

    window.recordResult(KvResult.getDefaultInstance(), 30, 400, false);
    assertThat(window.admitsNewWork(20)).isTrue();
  }

  @Test
  void windowGrowsOnlyWhileItHoldsWorkBack() {
    var window = new SendWindow();

    window.recordResult(KvResult.getDefaultInstance(), 1, 1, /* hasWaiters= */ false);
    assertThat(window.getSize()).isEqualTo(SendWindow.INITIAL_SIZE);

    window.recordResult(KvResult.getDefaultInstance(), 1, 2, /* hasWaiters= */ true);
    assertThat(window.getSize()).isEqualTo(SendWindow.INITIAL_SIZE + 1);
  }

  @Test
  void batchIntervalGrowsWithTheBusySendersUpToItsLimit() {
    var interval = new BatchInterval(Duration.ofMillis(2));

    long[] pauseNanos = LongStream.range(0, 300).map(_ -> interval.startPause(0)).toArray();
    long laterPauseNanos = interval.startPause(20_000_000) - 20_000_000;

    assertThat(List.of(pauseNanos[19], pauseNanos[99], pauseNanos[299], laterPauseNanos))
        .containsExactly(2_000_000L, 10_000_000L, 20_000_000L, 2_000_000L);
  }

  @Test
  void oldestReadIsSentAlthoughNewerOnesKeepArriving() {
    var queue = new RequestQueue();
    List<Long> sentIds = new ArrayList<>();

    for (long id = 0; id <= RequestQueue.READS_PER_OLDEST_READ; id++) {
      var read = KvOperation.newBuilder().setId(id).setGet(GetRequest.getDefaultInstance());
      queue.offerRequest(new KvStream.Request(read, new CompletableFuture<>()));
      if (id > 0) {
        sentIds.add(queue.pollRequest(/* includeNewWork= */ true).operation().getId());
      }
    }

    assertThat(sentIds).containsExactly(1L, 2L, 3L, 0L);
  }

  @Test
  void transactionWaitsForASaturatedNodeWithoutLocksAndThenTakesANewTimestamp() {
    var isSaturated = new CompletableFuture<Void>();
    cluster.handler =
        (_, operation) -> {
          if (operation.hasGet()) {
            isSaturated.join();
          }
          return FakeCluster.createSuccess(operation);
        };
    try (var client = cluster.connectClient(Map.of("client.attempt_timeout", "30s"));
        TransactionAttempts attempts = client.startAttempts()) {
      List<Key> keys = Collections.nCopies(SendWindow.INITIAL_SIZE, KEY);
      var reads = CompletableFuture.supplyAsync(() -> client.openSnapshot().getAll(keys));
      await().atMost(TIMEOUT).until(() -> !cluster.listOperations(KvOperation::hasGet).isEmpty());
      Transaction transaction = attempts.beginTransaction();
      transaction.delete(KEY);
      var result = new FutureTask<>(transaction::commit);
      Thread committer = Thread.startVirtualThread(result);
      await()
          .during(Duration.ofMillis(500))
          .atMost(TIMEOUT)
          .until(() -> committer.getState() == Thread.State.WAITING);
      long waitingTs = client.fetchTimestamp();

      isSaturated.complete(null);

      assertThat(reads).succeedsWithin(TIMEOUT);
      assertThat(result).succeedsWithin(TIMEOUT).isInstanceOf(CommitResult.Committed.class);
      assertThat(cluster.listOperations(KvOperation::hasPrewrite))
          .singleElement()
          .matches(operation -> operation.getPrewrite().getStartTs() > waitingTs);
    }
  }

  @Test
  void waitingTransactionsLeaveASilentLeader() {
    var endOfTest = new CompletableFuture<KvResult>();
    cluster.handler =
        (node, operation) ->
            node.equals("first") ? endOfTest.join() : FakeCluster.createSuccess(operation);
    try (var client = cluster.connectClient(Map.of())) {
      var results =
          LongStream.range(0, 4 * SendWindow.INITIAL_SIZE)
              .mapToObj(_ -> client.runTransactionAsync(transaction -> transaction.delete(KEY)))
              .toList();

      assertThat(results)
          .map(CompletableFuture::join)
          .hasOnlyElementsOfType(CommitResult.Committed.class);
    } finally {
      endOfTest.complete(KvResult.getDefaultInstance());
    }
  }

  @Test
  void waitingTransactionsLeaveALeaderThatFallsSilentLater() {
    var endOfTest = new CompletableFuture<KvResult>();
    var isSilent = new AtomicBoolean();
    // Prewrites fill the first node's window, while it still sends responses to heartbeats.
    cluster.handler =
        (node, operation) -> {
          if (node.equals("second")) {
            return FakeCluster.createSuccess(operation);
          }
          return isSilent.get() ? endOfTest.join() : null;
        };
    try (var client = cluster.connectClient(Map.of())) {
      var results =
          LongStream.range(0, 4 * SendWindow.INITIAL_SIZE)
              .mapToObj(_ -> client.runTransactionAsync(transaction -> transaction.delete(KEY)))
              .toList();
      await()
          .during(Duration.ofSeconds(3))
          .atMost(TIMEOUT)
          .until(() -> !cluster.listOperations(KvOperation::hasHeartbeat).isEmpty());

      isSilent.set(true);

      assertThat(results)
          .map(CompletableFuture::join)
          .hasOnlyElementsOfType(CommitResult.Committed.class);
    } finally {
      endOfTest.complete(KvResult.getDefaultInstance());
    }
  }
}

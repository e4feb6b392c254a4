package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.api.Key;
import io.tidemark.api.proto.KvError;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.KvResult;
import java.time.Duration;
import java.util.List;
import java.util.Map;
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
      for (int index = 0; index < SendWindow.MAX_SIZE + 500; index++) {
        client.runTransactionAsync(reader -> assertThat(reader.get(KEY)).isEmpty());
      }
      await()
          .atMost(TIMEOUT)
          .until(() -> cluster.listOperations(KvOperation::hasGet).size() >= SendWindow.MAX_SIZE);

      assertThat(writer.commit()).isInstanceOf(CommitResult.Committed.class);
      assertThat(cluster.listOperations(KvOperation::hasGet)).hasSize(SendWindow.MAX_SIZE);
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
        .forEach(id -> window.recordResult(rejection.toBuilder().setId(id).build(), 400, 400));
    assertThat(List.of(199, 200)).map(window::admitsNewWork).containsExactly(true, false);

    window.recordResult(KvResult.getDefaultInstance(), 300, 400);
    assertThat(window.admitsNewWork(200)).isTrue();
  }
}

package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.proto.KvError;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.KvResult;
import io.tidemark.api.proto.LockInfo;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Keys that have moved from group 1 to group 2, where placement reports no route changes. */
class StaleRouteTest {
  private static final KvResult UNAVAILABLE =
      FakeCluster.createError(KvError.Code.UNAVAILABLE, error -> error);

  private static final KvResult NOT_LEADER =
      FakeCluster.createError(KvError.Code.NOT_LEADER, error -> error);

  @AutoClose private final FakeCluster cluster = new FakeCluster();

  @Test
  void rejectedBatchReloadsTheRoutesOfAllItsKeys() {
    List<Key> keys =
        IntStream.range(100, 300).mapToObj(Integer::toString).map(Key::ofUtf8).toList();
    try (var client = cluster.connectClient(Map.of())) {
      assertThat(client.openSnapshot().getAll(keys)).isEmpty();
      cluster.routes =
          keys.stream().map(key -> FakeCluster.createRoute(key.toString(), key + "~", 2)).toList();
      cluster.handler =
          (_, operation) ->
              operation.getGroup() == 1 && operation.hasPrewrite()
                  ? FakeCluster.createError(
                      KvError.Code.WRONG_GROUP,
                      error -> error.setKey(operation.getPrewrite().getMutations(0).getKey()))
                  : FakeCluster.createSuccess(operation);

      assertThat(client.runTransaction(transaction -> keys.forEach(transaction::delete)))
          .isInstanceOf(CommitResult.Committed.class);
    }
  }

  @Test
  void readLeavesAGroupThatDoesNotAnswer() {
    Key key = Key.ofUtf8("c");
    try (var client = cluster.connectClient(Map.of("client.attempt_timeout", "200ms"))) {
      assertThat(client.openSnapshot().get(key)).isEmpty();
      // A lookup of a group also returns the first route, so the key must be in another one.
      cluster.routes =
          List.of(FakeCluster.createRoute("", "b", 1), FakeCluster.createRoute("b", "", 2));
      cluster.handler = (_, operation) -> answerOnlyInGroup2(operation);

      assertThat(client.openSnapshot().get(key)).isEmpty();
    }
  }

  @Test
  void searchForALeaderSkipsASilentNode() {
    Key key = Key.ofUtf8("a");
    var firstNodeGetCount = new AtomicInteger();
    var electionRetryCount = new AtomicInteger(3);
    try (var client = cluster.connectClient(Map.of("client.attempt_timeout", "500ms"))) {
      cluster.handler =
          (node, operation) -> {
            if (node.equals("first")) {
              firstNodeGetCount.addAndGet(operation.hasGet() ? 1 : 0);
              return null;
            }
            return electionRetryCount.getAndDecrement() > 0
                ? NOT_LEADER
                : FakeCluster.createSuccess(operation);
          };
      assertThat(client.openSnapshot().get(key)).isEmpty();
      assertThat(firstNodeGetCount).hasValueLessThan(4);
    }
  }

  @Test
  void pushLeavesAHintedGroupThatDoesNotAnswer() {
    var lock =
        LockInfo.newBuilder()
            .setStartTs(1)
            .setPrimaryKey(ByteString.copyFromUtf8("x"))
            .setPrimaryGroup(1)
            .build();
    try (var client = cluster.connectClient(Map.of())) {
      assertThat(client.openSnapshot().get(Key.ofUtf8("a"))).isEmpty();
      cluster.handler = (_, operation) -> answerOnlyInGroup2(operation);

      assertThat(
              client
                  .getLockResolver()
                  .pushLocks(new GroupId(2), List.of(lock), 9, Duration.ofSeconds(30)))
          .isEmpty();
    }
  }

  private static KvResult answerOnlyInGroup2(KvOperation operation) {
    return operation.getGroup() == 2 ? FakeCluster.createSuccess(operation) : UNAVAILABLE;
  }
}

package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.KvError;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.KvResult;
import io.tidemark.api.proto.LockInfo;
import io.tidemark.api.proto.ResolveLocksRequest;
import io.tidemark.api.proto.TransactionStatus;
import io.tidemark.runtime.concurrent.Deadlines;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads keys that another transaction has locked. */
class BlockedReadTest {
  private static final KvResult LOCKED =
      FakeCluster.createError(
          KvError.Code.LOCKED,
          error ->
              error.addLocks(
                  LockInfo.newBuilder()
                      .setStartTs(1)
                      .setPrimaryKey(ByteString.copyFromUtf8("a"))
                      .setPrimaryGroup(1)));

  @AutoClose private final FakeCluster cluster = new FakeCluster();

  @Test
  void resolvesATransactionOnceInEachGroup() {
    List<Key> keys =
        IntStream.range(0, 200)
            .mapToObj(index -> Key.ofUtf8((index < 100 ? "a" : "x") + index))
            .toList();
    cluster.scriptResults(
        KvOperation::hasGet, Collections.nCopies(keys.size(), LOCKED).toArray(KvResult[]::new));

    try (var client = cluster.connectClient(Map.of("client.attempt_timeout", "30s"))) {
      assertThat(client.openSnapshot().getAll(keys)).isEmpty();
    }

    assertThat(cluster.listOperations(KvOperation::hasResolveLocks))
        .map(KvOperation::getGroup)
        .containsExactlyInAnyOrder(1, 2);
  }

  @Test
  void timeoutNamesTheLockWhosePrimaryDoesNotAnswer() {
    cluster.handler = (_, operation) -> operation.hasGet() ? LOCKED : null;

    try (var client =
        cluster.connectClient(
            Map.of("client.attempt_timeout", "30s", "client.operation_timeout", "5s"))) {
      assertThatThrownBy(() -> client.openSnapshot().get(Key.ofUtf8("b")))
          .isInstanceOf(UnavailableException.class)
          .hasMessageContaining("LOCKED");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void timeoutNamesTheLockBeforeTheLastAttempt(boolean isScan) {
    Predicate<KvOperation> isRead = operation -> operation.hasGet() || operation.hasScan();
    cluster.handler =
        (_, operation) -> isRead.test(operation) ? null : FakeCluster.createSuccess(operation);
    cluster.scriptResults(isRead, LOCKED);

    try (var client =
        cluster.connectClient(
            Map.of("client.attempt_timeout", "30s", "client.operation_timeout", "5s"))) {
      Snapshot snapshot = client.openSnapshot();
      assertThatThrownBy(
              isScan
                  ? () -> snapshot.scan(KeyRanges.of(KeyRange.ofUtf8("b", "c"))).toList()
                  : () -> snapshot.get(Key.ofUtf8("b")))
          .isInstanceOf(UnavailableException.class)
          .hasMessageContaining("LOCKED");
    }
  }

  @Test
  void noResolutionIsConfirmedWithoutAnAnswerFromThePrimary() {
    cluster.handler = (_, _) -> null;
    LockInfo lock = LOCKED.getError().getLocks(0);
    var resolution = ResolveLocksRequest.newBuilder();
    resolution.getStatusBuilder().setState(TransactionStatus.State.ROLLED_BACK);

    try (var client = cluster.connectClient(Map.of())) {
      BooleanSupplier confirmation =
          () ->
              client
                  .getLockResolver()
                  .confirmResolution(
                      lock, resolution.build(), Deadlines.createDeadline(Duration.ofMillis(200)));
      assertThatThrownBy(confirmation::getAsBoolean).isInstanceOf(UnavailableException.class);
      resolution.addKeys(ByteString.copyFromUtf8("x"));
      assertThatThrownBy(confirmation::getAsBoolean).isInstanceOf(UnavailableException.class);
      resolution.getStatusBuilder().setState(TransactionStatus.State.COMMITTED);
      assertThatThrownBy(confirmation::getAsBoolean).isInstanceOf(UnavailableException.class);
    }
  }
}

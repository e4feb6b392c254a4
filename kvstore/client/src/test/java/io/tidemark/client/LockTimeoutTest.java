package io.tidemark.client;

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
import io.tidemark.api.proto.TransactionStatus;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A timeout names the lock that blocked the request, in whichever step the deadline expires. */
class LockTimeoutTest {
  private static final Key KEY = Key.ofUtf8("b");
  private static final String LOCK_MESSAGE = "key 'b' is locked";
  private static final KvResult LOCKED =
      FakeCluster.createError(
          KvError.Code.LOCKED,
          error ->
              error
                  .setMessage(LOCK_MESSAGE)
                  .addLocks(
                      LockInfo.newBuilder()
                          .setStartTs(Long.MAX_VALUE) // A writer waits only for a younger one.
                          .setKey(KEY.toByteString())
                          .setPrimaryKey(ByteString.copyFromUtf8("a"))
                          .setPrimaryGroup(1)));

  enum Request {
    GET,
    SCAN,
    PREWRITE
  }

  @AutoClose private final FakeCluster cluster = new FakeCluster();

  @ParameterizedTest
  @EnumSource
  void namesTheLockIfTheTimestampFetchTimesOut(Request request) {
    cluster.handler =
        (_, operation) -> {
          if (!isBlockable(operation)) {
            return FakeCluster.createStatus(TransactionStatus.State.ABSENT, 0);
          }
          cluster.isPlacementAvailable = false;
          return LOCKED;
        };

    assertTimeoutNamesLock(request);
  }

  @ParameterizedTest
  @EnumSource
  void namesTheLockIfARouteLookupTimesOut(Request request) {
    var wasLocked = new AtomicBoolean();
    cluster.handler =
        (_, operation) -> {
          if (!isBlockable(operation)) {
            return FakeCluster.createSuccess(operation);
          }
          if (!wasLocked.getAndSet(true)) {
            return LOCKED;
          }
          cluster.beforeListRoutes =
              () -> {
                throw new UnavailableException("not elected");
              };
          return FakeCluster.createError(
              KvError.Code.WRONG_GROUP, error -> error.setKey(KEY.toByteString()));
        };

    assertTimeoutNamesLock(request);
  }

  private void assertTimeoutNamesLock(Request request) {
    try (var client =
            cluster.connectClient(
                Map.of("client.attempt_timeout", "30s", "client.operation_timeout", "3s"));
        Transaction transaction = client.beginTransaction()) {
      assertThatThrownBy(() -> sendRequest(request, transaction))
          .isInstanceOf(UnavailableException.class)
          .hasMessageStartingWith("LOCKED " + LOCK_MESSAGE + "; then ");
    }
  }

  private static void sendRequest(Request request, Transaction transaction) {
    switch (request) {
      case GET -> {
        var _ = transaction.get(KEY);
      }
      case SCAN -> {
        var _ = transaction.getSnapshot().scan(KeyRanges.of(KeyRange.ofUtf8("b", "c"))).toList();
      }
      case PREWRITE -> {
        transaction.put(KEY, ByteString.EMPTY);
        transaction.prepare();
      }
    }
  }

  private static boolean isBlockable(KvOperation operation) {
    return operation.hasGet() || operation.hasScan() || operation.hasPrewrite();
  }
}

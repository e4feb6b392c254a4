package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.proto.KvError;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.KvResult;
import io.tidemark.api.proto.Mutation;
import io.tidemark.api.proto.ReserveKeyResponse;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class TwoHotKeysTest {
  private static final List<Key> KEYS = List.of(Key.ofUtf8("a"), Key.ofUtf8("x"));

  @AutoClose private final FakeCluster cluster = new FakeCluster();
  private final Set<ByteString> reservedKeys = ConcurrentHashMap.newKeySet();

  @Test
  void transactionReservesBothKeysAndReleasesThem() {
    cluster.handler = (_, operation) -> handleOperation(operation);

    try (var client = cluster.connectClient(Map.of())) {
      assertThat(client.runTransaction(transaction -> KEYS.forEach(transaction::delete)))
          .isInstanceOf(CommitResult.Committed.class);
    }

    assertThat(reservedKeys).isEmpty();
  }

  /** Other writers take each key that is not reserved. */
  private KvResult handleOperation(KvOperation operation) {
    if (operation.hasReserveKey()) {
      reservedKeys.add(operation.getReserveKey().getKey());
      return KvResult.newBuilder()
          .setReserveKey(ReserveKeyResponse.newBuilder().setIsGranted(true).setIsHot(true))
          .build();
    }
    reservedKeys.remove(
        operation.hasCommit()
            ? operation.getCommit().getPrimaryKey()
            : operation.getReleaseKey().getKey());
    for (Mutation mutation : operation.getPrewrite().getMutationsList()) {
      if (!reservedKeys.contains(mutation.getKey())) {
        return FakeCluster.createError(
            KvError.Code.WRITE_CONFLICT, error -> error.setKey(mutation.getKey()));
      }
    }
    return FakeCluster.createSuccess(operation);
  }
}

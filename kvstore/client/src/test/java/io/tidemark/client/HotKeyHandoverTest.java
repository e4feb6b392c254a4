package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Key;
import io.tidemark.api.proto.KvError;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.KvResult;
import io.tidemark.api.proto.ReserveKeyResponse;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Checks when the holder of a hot key passes it on before its commit. */
class HotKeyHandoverTest {
  private static final Key KEY = Key.ofUtf8("a");

  @AutoClose private final FakeCluster cluster = new FakeCluster();

  @Test
  void holderThatHasReadPassesTheKeyOnEarly() {
    List<KvOperation> releases =
        listReleases(
            transaction -> {
              assertThat(transaction.get(KEY)).isEmpty();
              transaction.delete(KEY);
            });

    assertThat(releases).singleElement().matches(it -> it.getReleaseKey().getIsCommitting());
  }

  @Test
  void holderThatOnlyWritesLeavesTheHandoverToItsCommit() {
    assertThat(listReleases(transaction -> transaction.delete(KEY))).isEmpty();
  }

  /** Commits {@code body} at its second attempt, under the reservation of the hot key. */
  private List<KvOperation> listReleases(Consumer<Transaction> body) {
    cluster.scriptResults(
        KvOperation::hasPrewrite,
        FakeCluster.createError(
            KvError.Code.WRITE_CONFLICT, error -> error.setKey(KEY.toByteString())));
    cluster.scriptResults(
        KvOperation::hasReserveKey,
        KvResult.newBuilder()
            .setReserveKey(ReserveKeyResponse.newBuilder().setIsGranted(true).setIsHot(true))
            .build());
    try (var client = cluster.connectClient(Map.of())) {
      assertThat(client.runTransaction(body)).isInstanceOf(CommitResult.Committed.class);
    }
    assertThat(cluster.listOperations(KvOperation::hasCommit))
        .singleElement()
        .matches(KvOperation::getIsUrgent);
    return cluster.listOperations(KvOperation::hasReleaseKey);
  }
}

package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.proto.CommitRequest;
import io.tidemark.api.proto.KvError;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.LogPosition;
import io.tidemark.protocol.LateCommits;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A transaction with a secondary key in group 2, whose prewrites there get the indexes 1, 2. */
class LongTransactionTest {
  private static final Duration LONG_TIME = Duration.ofHours(1);

  @AutoClose private final FakeCluster cluster = new FakeCluster();

  @AutoClose
  private final TidemarkClient client =
      cluster.connectClient(Map.of("client.attempt_timeout", "30s"));

  @BeforeEach
  void numberPrewrites() {
    var index = new AtomicLong();
    cluster.handler =
        (_, operation) -> {
          var result = FakeCluster.createSuccess(operation).toBuilder();
          if (operation.hasPrewrite() && operation.getGroup() == 2) {
            result.getPositionBuilder().setGroup(2).setIndex(index.incrementAndGet());
          }
          return result.build();
        };
  }

  @Test
  void repeatsOldPrewritesAndNamesTheirNewPositions() {
    Transaction transaction = beginTransaction();
    transaction.prepare();
    advanceClock();

    CommitRequest commit = commitTransaction(transaction);

    assertThat(commit.getDependenciesList()).map(LogPosition::getIndex).containsExactly(2L);
    assertThat(LateCommits.isLate(commit, commit.getCommitTs())).isFalse();
  }

  @Test
  void namesTheOldPrewritesAsLateIfTheirRepetitionIsRefused() {
    Transaction transaction = beginTransaction();
    transaction.prepare();
    advanceClock();
    cluster.scriptResults(
        KvOperation::hasPrewrite,
        FakeCluster.createError(KvError.Code.WRITE_CONFLICT, error -> error));

    CommitRequest commit = commitTransaction(transaction);

    assertThat(commit.getDependenciesList()).map(LogPosition::getIndex).containsExactly(1L);
    assertThat(LateCommits.isLate(commit, commit.getCommitTs())).isTrue();
  }

  @Test
  void commitIsLateAtAnyAgeIfTheRepetitionIsRefused() {
    Transaction transaction = beginTransaction();
    transaction.prepare();
    cluster.advanceClock(LateCommits.PREWRITE_RENEWAL_AGE.plusSeconds(1));
    var _ = client.fetchTimestamp();
    cluster.scriptResults(
        KvOperation::hasPrewrite,
        FakeCluster.createError(KvError.Code.WRITE_CONFLICT, error -> error));

    CommitRequest commit = commitTransaction(transaction);

    assertThat(LateCommits.isLate(commit, commit.getPrewriteTs())).isTrue();
  }

  @Test
  void prewritesOnceAfterALongTimeWithoutLocks() {
    Transaction transaction = beginTransaction();
    advanceClock();

    CommitRequest commit = commitTransaction(transaction);

    assertThat(commit.getDependenciesList()).map(LogPosition::getIndex).containsExactly(1L);
    assertThat(LateCommits.isLate(commit, commit.getCommitTs())).isFalse();
  }

  private Transaction beginTransaction() {
    Transaction transaction = client.beginTransaction();
    transaction.put(Key.ofUtf8("a"), ByteString.EMPTY);
    transaction.put(Key.ofUtf8("x"), ByteString.EMPTY);
    return transaction;
  }

  private void advanceClock() {
    cluster.advanceClock(LONG_TIME);
    var _ = client.fetchTimestamp();
  }

  private CommitRequest commitTransaction(Transaction transaction) {
    assertThat(transaction.commit()).isInstanceOf(CommitResult.Committed.class);
    return cluster.listOperations(KvOperation::hasCommit).getLast().getCommit();
  }
}

package io.tidemark.testkit.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Change;
import io.tidemark.testkit.history.AccountState;
import io.tidemark.testkit.history.Outcome;
import io.tidemark.testkit.history.Posting;
import io.tidemark.testkit.history.TransactionRecord;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CommittedTransactionsTest {
  private final TransactionRecord first = createUnknown(10, 20);
  private final TransactionRecord second = createUnknown(11, 20);

  @Test
  void storedValueRevealsItsTransactionAndOneTimestamp() {
    Stream<Change> stored = Stream.concat(streamChanges(second, 25), streamChanges(second, 26));

    assertThat(CommittedTransactions.findCommitted(List.of(first, second), stored))
        .containsExactly(second.withCommitTs(25));
  }

  @Test
  void valueBelowTheLowerBoundIsNotExplained() {
    assertThat(CommittedTransactions.findCommitted(List.of(first), streamChanges(first, 19)))
        .isEmpty();
  }

  private static TransactionRecord createUnknown(long startTs, long minCommitTs) {
    return new TransactionRecord(
        Outcome.UNKNOWN,
        startTs,
        OptionalLong.of(minCommitTs),
        Instant.EPOCH,
        Instant.EPOCH,
        List.of(new Posting(1, 5, AccountState.INITIAL)));
  }

  private static Stream<Change> streamChanges(TransactionRecord transaction, long commitTs) {
    return transaction.listWrites().stream()
        .map(write -> new Change(write.key(), commitTs, write.value()));
  }
}

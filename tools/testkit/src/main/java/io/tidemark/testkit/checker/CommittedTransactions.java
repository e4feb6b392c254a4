package io.tidemark.testkit.checker;

import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.Key;
import io.tidemark.testkit.history.Outcome;
import io.tidemark.testkit.history.TransactionRecord;
import io.tidemark.testkit.history.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides which recorded transactions a backup must hold, and at which timestamps. */
final class CommittedTransactions {
  /** A value contains the start timestamp of its transaction, and so identifies it. */
  private record Put(Key key, @Nullable ByteString value) {}

  private CommittedTransactions() {}

  /**
   * Returns the acknowledged transactions, and each one with an unknown outcome of which a value is
   * stored at or above its lower bound. It must then be present whole, at that one timestamp.
   */
  static List<TransactionRecord> findCommitted(
      List<TransactionRecord> transactions, Stream<Change> storedChanges) {
    List<TransactionRecord> committed = new ArrayList<>();
    Map<Put, TransactionRecord> unknownByPut = new HashMap<>();
    for (TransactionRecord transaction : transactions) {
      if (transaction.outcome() == Outcome.COMMITTED) {
        committed.add(transaction);
      } else if (transaction.outcome() == Outcome.UNKNOWN) {
        for (Write write : transaction.listWrites()) {
          if (write.value() != null) {
            unknownByPut.put(new Put(write.key(), write.value()), transaction);
          }
        }
      }
    }
    Set<Long> foundStartTimestamps = new HashSet<>();
    storedChanges.forEach(
        change -> {
          TransactionRecord unknown = unknownByPut.get(new Put(change.key(), change.value()));
          if (unknown != null
              && change.commitTs() >= unknown.commitTs().orElseThrow()
              && foundStartTimestamps.add(unknown.startTs())) {
            committed.add(unknown.withCommitTs(change.commitTs()));
          }
        });
    return committed;
  }
}

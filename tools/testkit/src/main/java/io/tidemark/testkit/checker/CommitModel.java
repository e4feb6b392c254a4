package io.tidemark.testkit.checker;

import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRanges;
import io.tidemark.testkit.history.TransactionRecord;
import io.tidemark.testkit.history.Write;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Every version of every key, according to the clients. */
public final class CommitModel {
  private final TreeSet<Change> versions = new TreeSet<>(Change.STORAGE_ORDER);

  CommitModel(List<TransactionRecord> committedTransactions) {
    for (TransactionRecord transaction : committedTransactions) {
      for (Write write : transaction.listWrites()) {
        versions.add(new Change(write.key(), transaction.commitTs().orElseThrow(), write.value()));
      }
    }
  }

  void addChange(Change change) {
    versions.add(change);
  }

  /** Returns the newest version of {@code key} at or below {@code timestamp}, deletes included. */
  Optional<Change> findVersion(Key key, long timestamp) {
    return Optional.ofNullable(versions.ceiling(new Change(key, timestamp, null)))
        .filter(version -> version.key().equals(key));
  }

  /** Returns whether a read at {@code timestamp} returns the value of {@code version}. */
  boolean isVisible(Change version, long timestamp) {
    return version.value() != null
        && version.commitTs() <= timestamp
        && findVersion(version.key(), timestamp).equals(Optional.of(version));
  }

  Stream<Change> streamVersions(KeyRanges ranges) {
    return versions.stream().filter(version -> ranges.contains(version.key()));
  }

  /** Returns the live keys of {@code ranges} at {@code timestamp}. */
  Map<Key, ByteString> computeState(KeyRanges ranges, long timestamp) {
    Map<Key, ByteString> state = new HashMap<>();
    for (Change version : versions.descendingSet()) {
      if (version.commitTs() <= timestamp && ranges.contains(version.key())) {
        state.compute(version.key(), (_, _) -> version.value());
      }
    }
    return state;
  }
}

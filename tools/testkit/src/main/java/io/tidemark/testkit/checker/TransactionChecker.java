package io.tidemark.testkit.checker;

import static io.tidemark.testkit.checker.Guarantee.DURABLE_COMMIT;
import static io.tidemark.testkit.checker.Guarantee.INCREASING_TIMESTAMPS;
import static java.util.Comparator.comparing;

import io.tidemark.api.Change;
import io.tidemark.testkit.history.Outcome;
import io.tidemark.testkit.history.TransactionRecord;
import io.tidemark.testkit.history.Write;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Checks that the committed transactions form a snapshot-isolated history in real-time order. */
record TransactionChecker(List<TransactionRecord> committed, CommitModel model, Findings findings) {
  void checkTransactions() {
    committed.forEach(this::checkReads);
    checkTimestamps();
  }

  /** A replica that answered from an old or empty disk would make a read miss a commit. */
  private void checkReads(TransactionRecord transaction) {
    long commitTs = transaction.commitTs().orElseThrow();
    for (Write write : transaction.listWrites()) {
      Optional<Change> previous = model.findVersion(write.key(), commitTs - 1);
      findings.checkCondition(
          DURABLE_COMMIT,
          previous.map(Change::value).equals(Optional.ofNullable(write.previousValue()))
              && previous.stream().allMatch(version -> version.commitTs() <= transaction.startTs()),
          "transaction [%d, %d] did not read the preceding version of %s, committed at %s",
          transaction.startTs(),
          commitTs,
          write.key(),
          previous.map(Change::commitTs).orElse(null));
    }
  }

  /** An attempt that did not commit must also have read the state at its start timestamp. */
  void checkSnapshotReads(List<TransactionRecord> attempts) {
    for (TransactionRecord attempt : attempts) {
      for (Write write : attempt.listWrites()) {
        Optional<Change> visible = model.findVersion(write.key(), attempt.startTs());
        findings.checkCondition(
            DURABLE_COMMIT,
            visible.map(Change::value).equals(Optional.ofNullable(write.previousValue())),
            "the %s transaction with start_ts=%d did not read the version of %s committed at %s",
            attempt.outcome(),
            attempt.startTs(),
            write.key(),
            visible.map(Change::commitTs).orElse(null));
      }
    }
  }

  private void checkTimestamps() {
    var byCompletion =
        new ArrayDeque<>(
            committed.stream()
                .filter(transaction -> transaction.outcome() == Outcome.COMMITTED)
                .sorted(comparing(TransactionRecord::completionTime))
                .toList());
    Set<Long> startTimestamps = new HashSet<>();
    long acknowledgedTs = 0;
    for (TransactionRecord transaction :
        committed.stream().sorted(comparing(TransactionRecord::invocationTime)).toList()) {
      while (!byCompletion.isEmpty()
          && byCompletion.element().completionTime().isBefore(transaction.invocationTime())) {
        acknowledgedTs = Math.max(acknowledgedTs, byCompletion.remove().commitTs().orElseThrow());
      }
      long startTs = transaction.startTs();
      long commitTs = transaction.commitTs().orElseThrow();
      findings.checkCondition(
          INCREASING_TIMESTAMPS,
          startTimestamps.add(startTs) && acknowledgedTs < startTs && startTs < commitTs,
          "transaction [%d, %d] repeats a start timestamp or is not after the acknowledged commit at %d",
          startTs,
          commitTs,
          acknowledgedTs);
    }
  }
}

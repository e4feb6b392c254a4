package io.tidemark.testkit.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Change;
import io.tidemark.api.KeyRanges;
import io.tidemark.testkit.checker.Findings.Violation;
import io.tidemark.testkit.history.AccountState;
import io.tidemark.testkit.history.LedgerKeys;
import io.tidemark.testkit.history.Outcome;
import io.tidemark.testkit.history.Posting;
import io.tidemark.testkit.history.TransactionRecord;
import io.tidemark.testkit.recording.LifecycleEvent.Bounds;
import io.tidemark.testkit.recording.LifecycleEvent.Task;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class DurabilityCheckerTest {
  private final TransactionRecord first = createTransaction(10, AccountState.INITIAL);
  private final CommitModel model =
      new CommitModel(List.of(first, createTransaction(20, new AccountState(5, 1, 10))));
  private final Findings findings = new Findings();
  private final DurabilityChecker checker =
      new DurabilityChecker(
          new Task("main", "first", 1, List.of(new Bounds("", "")), Duration.ZERO, ""),
          model,
          findings);

  @Test
  void detectsPrematureCheckpointThatALaterFlushHides() {
    checker.publishCheckpoint(11);
    checker.putObject("late", listVersions(11));
    assertViolations(Guarantee.DURABLE_CHECKPOINT);
  }

  @Test
  void permitsDeletionOnlyAfterCompaction() {
    checker.putObject("segment", listVersions(11));
    checker.publishCheckpoint(20);
    checker.putObject("compacted", listVersions(11));
    checker.deleteObject("segment");
    assertViolations();

    checker.deleteObject("compacted");
    assertViolations(Guarantee.DURABLE_CHECKPOINT);
  }

  @Test
  void requiresOnlyVisibleVersionsBeforeTheWindow() {
    checker.putObject(
        "snapshot",
        model
            .streamVersions(KeyRanges.ALL)
            .filter(version -> model.isVisible(version, 30))
            .toList());
    checker.putObject("segment", listVersions(11));
    checker.publishCheckpoint(40);
    checker.truncateWindow(30);
    checker.deleteObject("segment");
    assertViolations();

    checker.deleteObject("snapshot");
    assertViolations(Guarantee.DURABLE_CHECKPOINT);
  }

  @Test
  void detectsTruncationWithinTheRetention() {
    checker.publishCheckpoint(5);
    checker.truncateWindow(6);
    assertViolations(Guarantee.DURABLE_CHECKPOINT);
  }

  @Test
  void detectsWriteThatNoClientCommitted() {
    checker.putObject("segment", List.of(new Change(LedgerKeys.getBalanceKey(1), 15, null)));
    assertViolations(Guarantee.EXACT_RESTORE);
  }

  @Test
  void detectsStaleReadAndTimestampRegression() {
    var transactions = List.of(first, createTransaction(11, AccountState.INITIAL));
    new TransactionChecker(transactions, new CommitModel(transactions), findings)
        .checkTransactions();
    assertViolations(Guarantee.DURABLE_COMMIT, Guarantee.INCREASING_TIMESTAMPS);
  }

  @Test
  void detectsStaleReadOfAnAbortedTransaction() {
    var transactionChecker = new TransactionChecker(List.of(first), model, findings);

    transactionChecker.checkSnapshotReads(
        List.of(
            createAborted(9, AccountState.INITIAL), createAborted(15, new AccountState(5, 1, 10))));
    assertViolations();

    transactionChecker.checkSnapshotReads(List.of(createAborted(15, AccountState.INITIAL)));
    assertViolations(Guarantee.DURABLE_COMMIT);
  }

  private static TransactionRecord createAborted(long startTs, AccountState previousState) {
    return new TransactionRecord(
        Outcome.ABORTED,
        startTs,
        OptionalLong.empty(),
        Instant.EPOCH,
        Instant.EPOCH,
        List.of(new Posting(1, 5, previousState)));
  }

  private void assertViolations(Guarantee... expected) {
    assertThat(findings.getViolations().stream().map(Violation::guarantee).distinct())
        .containsExactly(expected);
  }

  private List<Change> listVersions(long commitTs) {
    return model
        .streamVersions(KeyRanges.ALL)
        .filter(version -> version.commitTs() == commitTs)
        .toList();
  }

  private static TransactionRecord createTransaction(long startTs, AccountState previousState) {
    Instant invocationTime = Instant.ofEpochSecond(startTs);
    return new TransactionRecord(
        Outcome.COMMITTED,
        startTs,
        OptionalLong.of(startTs + 1),
        invocationTime,
        invocationTime.plusMillis(1),
        List.of(new Posting(1, 5, previousState)));
  }
}

package io.tidemark.testkit.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Key;
import io.tidemark.api.UnavailableException;
import io.tidemark.client.CommitResult;
import io.tidemark.client.TransactionId;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;

class BulkWorkloadTest {
  private static final CommitResult COMMITTED = new CommitResult.Committed(1);

  private final UnavailableException timeout = new UnavailableException("timed out");
  private final CommitResult aborted = new CommitResult.Aborted(timeout);
  private long committedWriteCount;

  /** {@code concurrentWriteCount} is what other payments commit during the attempt. */
  private record Attempt(CommitResult result, int concurrentWriteCount) {}

  @Test
  void retriesATimeoutWhileOtherPaymentsCommit() {
    assertThat(
            runAttempts(
                new Attempt(aborted, 4), new Attempt(aborted, 4), new Attempt(COMMITTED, 0)))
        .isEqualTo(COMMITTED);
  }

  @Test
  void returnsATimeoutDuringWhichNothingCommitted() {
    assertThat(
            runAttempts(
                new Attempt(aborted, 4), new Attempt(aborted, 0), new Attempt(COMMITTED, 0)))
        .isEqualTo(aborted);
  }

  @Test
  void neverRetriesAnUnknownOutcome() {
    var unknown = new CommitResult.Unknown(new TransactionId(1, Key.ofUtf8("a")), 2, timeout);

    assertThat(runAttempts(new Attempt(unknown, 4), new Attempt(COMMITTED, 0))).isEqualTo(unknown);
  }

  private CommitResult runAttempts(Attempt... attempts) {
    Iterator<Attempt> iterator = List.of(attempts).iterator();
    return BulkWorkload.retryWhileOthersCommit(
        () -> {
          Attempt attempt = iterator.next();
          committedWriteCount += attempt.concurrentWriteCount();
          return attempt.result();
        },
        () -> committedWriteCount);
  }
}

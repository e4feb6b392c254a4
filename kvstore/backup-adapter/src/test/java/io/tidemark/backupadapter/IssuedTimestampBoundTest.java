package io.tidemark.backupadapter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class IssuedTimestampBoundTest {
  private static final long REPLICATED_BOUND_TS = 2000;

  @Test
  void usesTheReplicatedBoundOnlyWhileARequestIsOverdue() {
    var overdueRequest = new CompletableFuture<Long>();
    var requests =
        new ArrayDeque<>(
            List.of(
                CompletableFuture.completedFuture(100L),
                overdueRequest,
                CompletableFuture.completedFuture(300L)));
    var bound =
        new IssuedTimestampBound(requests::remove, () -> REPLICATED_BOUND_TS, Duration.ofMillis(1));

    assertThat(bound.fetchBound()).isEqualTo(100);
    assertThat(bound.fetchBound()).isEqualTo(REPLICATED_BOUND_TS);
    assertThat(bound.fetchBound()).isEqualTo(REPLICATED_BOUND_TS);
    overdueRequest.complete(200L);
    assertThat(bound.fetchBound()).isEqualTo(300);
  }

  /** Expected to fail: while placement does not answer, only the replicated bound is known. */
  @Test
  void knownIssueBoundAdmitsAFutureTimestampWhilePlacementDoesNotAnswer() {
    long futureTs = REPLICATED_BOUND_TS - 1;
    var bound =
        new IssuedTimestampBound(
            CompletableFuture::new, () -> REPLICATED_BOUND_TS, Duration.ofMillis(1));

    assertThatThrownBy(() -> assertThat(bound.fetchBound()).isLessThan(futureTs))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("to be less than");
  }
}

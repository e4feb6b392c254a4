package io.tidemark.runtime.concurrent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.UnavailableException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RetryPolicyTest {
  private static final RetryPolicy LONG_POLLING =
      RetryPolicy.forPolling(Duration.ofMinutes(1), Duration.ofMillis(1));
  private static final RetryPolicy EXPIRED_POLLING =
      RetryPolicy.forPolling(Duration.ZERO, Duration.ofMillis(1));

  private final AtomicInteger attemptCount = new AtomicInteger();

  @Test
  void returnsFirstValueThatSatisfiesCondition() {
    assertThat(LONG_POLLING.pollUntil(attemptCount::incrementAndGet, count -> count >= 3))
        .isEqualTo(3);
  }

  @Test
  void returnsLastValueAtTimeout() {
    int lastValue = EXPIRED_POLLING.pollUntil(attemptCount::incrementAndGet, _ -> false);

    assertThat(lastValue).isPositive().isEqualTo(attemptCount.get());
    assertThat(EXPIRED_POLLING.waitUntil(() -> false)).isFalse();
  }

  @Test
  void retriesStepOnlyWhileItIsUnavailable() {
    RetryPolicy.Action step =
        () -> {
          throw attemptCount.incrementAndGet() < 3
              ? new UnavailableException("no leader")
              : new InvalidInputException("unknown group");
        };

    assertThatThrownBy(() -> LONG_POLLING.retryStep("group 1", step))
        .isInstanceOf(InvalidInputException.class);
    assertThat(attemptCount).hasValue(3);
  }

  @Test
  void timeoutNamesStepAndLastFailure() {
    RetryPolicy.Action step =
        () -> {
          throw new UnavailableException("no leader");
        };

    assertThatThrownBy(() -> EXPIRED_POLLING.retryStep("group 1", step))
        .isInstanceOf(UnavailableException.class)
        .hasMessage("timed out after 0s waiting for group 1: no leader");
  }

  @Test
  void doublesDelayUpToMaximum() {
    var policy = RetryPolicy.ofBackoff(Duration.ofNanos(20), Duration.ofNanos(100));

    assertThat(LongStream.of(1, 2, 3, 4, 5000).map(policy.delayNanos()))
        .containsExactly(20L, 40L, 80L, 100L, 100L);
  }

  @Test
  void routingRetriesAtOnceAndThenWithJitter() {
    var delayNanos = RetryPolicy.ROUTING.delayNanos();

    assertThat(delayNanos.applyAsLong(1)).isZero();
    assertThat(delayNanos.applyAsLong(2)).isBetween(2_500_000L, 5_000_000L);
    assertThat(delayNanos.applyAsLong(99)).isBetween(125_000_000L, 250_000_000L);
  }

  @Test
  void throwsLastFailureAfterMaxAttempts() {
    assertThatThrownBy(() -> LONG_POLLING.withMaxAttempts(3).runWithRetries(this::failAttempt))
        .hasMessage("attempt 3");
  }

  @Test
  void refusesRetryThatWouldBeginAfterDeadline() {
    var deadline = Deadlines.createDeadline(Duration.ofMinutes(1));

    assertThat(RetryPolicy.ofFixedDelay(Duration.ofMinutes(2)).startLoop(deadline).tryAwaitRetry())
        .isFalse();
  }

  @Test
  void interruptEndsRetriesWithoutDelayAndStaysSet() {
    Thread.currentThread().interrupt();

    assertThatThrownBy(
            () -> RetryPolicy.ofFixedDelay(Duration.ZERO).runWithRetries(this::failAttempt))
        .hasCauseInstanceOf(InterruptedException.class);
    assertThat(Thread.interrupted()).isTrue();
    assertThat(attemptCount).hasValue(1);
  }

  private void failAttempt() {
    throw new UnavailableException("attempt " + attemptCount.incrementAndGet());
  }
}

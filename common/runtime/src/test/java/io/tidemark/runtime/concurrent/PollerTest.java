package io.tidemark.runtime.concurrent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.UnavailableException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class PollerTest {
  private static final Poller LONG_POLLER = new Poller(Duration.ofMinutes(1), Duration.ofMillis(1));
  private static final Poller EXPIRED_POLLER = new Poller(Duration.ZERO, Duration.ofMillis(1));

  private final AtomicInteger attemptCount = new AtomicInteger();

  @Test
  void returnsFirstValueThatSatisfiesCondition() {
    assertThat(LONG_POLLER.pollUntil(attemptCount::incrementAndGet, count -> count >= 3))
        .isEqualTo(3);
  }

  @Test
  void returnsLastValueAtTimeout() {
    int lastValue = EXPIRED_POLLER.pollUntil(attemptCount::incrementAndGet, _ -> false);

    assertThat(lastValue).isPositive().isEqualTo(attemptCount.get());
    assertThat(EXPIRED_POLLER.waitUntil(() -> false)).isFalse();
  }

  @Test
  void retriesStepOnlyWhileItIsUnavailable() {
    Runnable step =
        () -> {
          throw attemptCount.incrementAndGet() < 3
              ? new UnavailableException("no leader")
              : new InvalidInputException("unknown group");
        };

    assertThatThrownBy(() -> LONG_POLLER.retryStep("group 1", step))
        .isInstanceOf(InvalidInputException.class);
    assertThat(attemptCount).hasValue(3);
  }

  @Test
  void timeoutNamesStepAndLastFailure() {
    Runnable step =
        () -> {
          throw new UnavailableException("no leader");
        };

    assertThatThrownBy(() -> EXPIRED_POLLER.retryStep("group 1", step))
        .isInstanceOf(UnavailableException.class)
        .hasMessage("timed out after 0s waiting for group 1: no leader");
  }
}

package io.tidemark.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.UnavailableException;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RequestHedgerTest {
  private final RequestHedger hedger = new RequestHedger();
  private final AtomicInteger requestCount = new AtomicInteger();
  private final CountDownLatch firstRequestRelease = new CountDownLatch(1);

  @Test
  void secondRequestCompletesWhileTheFirstIsBlocked() {
    var hedgeCount = new AtomicInteger();
    int winner =
        hedger.sendRequest(
            () -> {
              int number = requestCount.incrementAndGet();
              if (number == 1) {
                Uninterruptibles.awaitUninterruptibly(firstRequestRelease);
              }
              return number;
            },
            hedgeCount::incrementAndGet);
    assertThat(winner).isEqualTo(2);
    assertThat(hedgeCount).hasValue(1);
    firstRequestRelease.countDown();
    assertThat(requestCount).hasValue(2);
  }

  @Test
  void failureOfTheSecondRequestDoesNotWaitForTheFirst() {
    Supplier<Boolean> request =
        () -> {
          if (requestCount.incrementAndGet() == 1) {
            Uninterruptibles.awaitUninterruptibly(firstRequestRelease);
          }
          throw new UnavailableException("503");
        };
    assertThatThrownBy(() -> hedger.sendRequest(request, () -> {}))
        .isInstanceOf(UnavailableException.class);
    firstRequestRelease.countDown();
    assertThat(requestCount).hasValue(2);
  }

  @Test
  void hedgesAboutTenPercentOfLogNormalLatencies() {
    var random = new SplittableRandom(1);
    int hedgedCount = 0;
    for (int index = 0; index < 10_000; index++) {
      long latencyMillis = (long) (100 * Math.exp(0.69 * random.nextGaussian()));
      hedgedCount += latencyMillis > hedger.getDelayMillis() ? 1 : 0;
      hedger.recordLatency(Duration.ofMillis(latencyMillis));
    }
    assertThat(hedgedCount).isBetween(900, 1200);
  }
}

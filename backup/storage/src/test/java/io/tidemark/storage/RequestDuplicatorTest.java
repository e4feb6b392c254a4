package io.tidemark.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The recorded latencies are minutes, so no hedge delay ends during a test. */
@Timeout(60)
class RequestDuplicatorTest {
  private final RequestHedger hedger = new RequestHedger();
  private final RequestDuplicator duplicator = new RequestDuplicator(hedger);
  private final AtomicInteger requestCount = new AtomicInteger();
  private final AtomicInteger copyCount = new AtomicInteger();
  private final CountDownLatch release = new CountDownLatch(1);

  @Test
  void sendsOneRequestWhileLatencyIsUniform() {
    recordLatencies(Duration.ZERO);

    assertThat(sendRequest(requestCount::incrementAndGet, _ -> true)).isEqualTo(1);
    assertThat(copyCount).hasValue(0);
  }

  @Test
  void returnsTheFasterOfTwoCopiesWhileLatencyVaries() {
    recordLatencies(Duration.ofSeconds(1));

    assertThat(sendRequest(this::blockFirstRequest, _ -> true)).isEqualTo(2);
    release.countDown();
  }

  @Test
  void waitsForTheAcceptedWriteIfTheRejectedOneAnswersFirst() {
    recordLatencies(Duration.ofSeconds(1));
    Predicate<Integer> isAccepted =
        number -> {
          release.countDown();
          return number == 1;
        };

    assertThat(sendRequest(this::blockFirstRequest, isAccepted)).isEqualTo(1);
  }

  @Test
  void sendsSingleRequestsAfterBothCopiesHaveFailed() {
    recordLatencies(Duration.ofSeconds(1));
    var _ = sendRequest(() -> 0, _ -> false);
    assertThat(copyCount).hasValue(1);

    assertThat(sendRequest(requestCount::incrementAndGet, _ -> true)).isEqualTo(1);
    assertThat(copyCount).hasValue(1);
  }

  private void recordLatencies(Duration step) {
    for (int index = 0; index < 100; index++) {
      hedger.recordLatency(Duration.ofMinutes(5).plus(step.multipliedBy(index)));
    }
  }

  private int blockFirstRequest() {
    int number = requestCount.incrementAndGet();
    if (number == 1) {
      Uninterruptibles.awaitUninterruptibly(release);
    }
    return number;
  }

  private int sendRequest(Supplier<Integer> request, Predicate<Integer> isSuccess) {
    return duplicator.sendRequest(request, isSuccess, copyCount::incrementAndGet);
  }
}

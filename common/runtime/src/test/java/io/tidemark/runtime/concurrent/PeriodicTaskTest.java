package io.tidemark.runtime.concurrent;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.UnavailableException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class PeriodicTaskTest {
  private static final Duration LONG_INTERVAL = Duration.ofHours(1);

  @Test
  void errorEndsTheThreadAsALostThread() {
    var uncaught = new CompletableFuture<Throwable>();
    var error = new OutOfMemoryError("unable to create native thread");
    Thread.Builder builder =
        Thread.ofVirtual().uncaughtExceptionHandler((_, failure) -> uncaught.complete(failure));

    try (var _ =
        PeriodicTask.start(
            builder,
            Duration.ZERO,
            () -> {
              throw error;
            })) {
      assertThat(uncaught.join()).isInstanceOf(ThreadLostError.class).hasCause(error);
    }
  }

  @Test
  void runsOnRequestAfterFailedRun() throws InterruptedException {
    var runs = new Semaphore(0);
    PeriodicTask.Action action =
        () -> {
          runs.release();
          throw new UnavailableException("injected failure");
        };
    try (PeriodicTask task = PeriodicTask.start("test", LONG_INTERVAL, action)) {
      runs.acquire();
      task.requestRun();
      runs.acquire();
    }
    assertThat(runs.availablePermits()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"250, 7300, 250", "1000, 7300, 700", "2000, 7300, 1700", "2000, 7000, 2000"})
  void alignsOnlyLongDelays(long intervalMillis, long elapsedMillis, long expectedMillis) {
    assertThat(
            PeriodicTask.computeDelayNanos(
                Duration.ofMillis(intervalMillis), MILLISECONDS.toNanos(elapsedMillis)))
        .isEqualTo(MILLISECONDS.toNanos(expectedMillis));
  }

  @Test
  void closeInterruptsRunAndWaitsForIt() throws InterruptedException {
    var started = new CountDownLatch(1);
    var ended = new AtomicBoolean();
    PeriodicTask.Action action =
        () -> {
          try {
            started.countDown();
            Thread.sleep(LONG_INTERVAL);
          } finally {
            ended.set(true);
          }
        };
    try (var _ = PeriodicTask.start("test", LONG_INTERVAL, action)) {
      started.await();
    }
    assertThat(ended).isTrue();
  }
}

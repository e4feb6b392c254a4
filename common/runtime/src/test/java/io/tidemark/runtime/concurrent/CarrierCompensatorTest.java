package io.tidemark.runtime.concurrent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.junit.jupiter.api.Test;

class CarrierCompensatorTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final CountDownLatch initializerRelease = new CountDownLatch(1);

  /** Pins each virtual thread that uses it, until {@link #initializerRelease}. */
  private static final class BlockedClass {
    static {
      Uninterruptibles.awaitUninterruptibly(initializerRelease);
    }

    static void countDown(CountDownLatch latch) {
      latch.countDown();
    }
  }

  @Test
  void endsADeadlockOfAllCarriers() throws InterruptedException {
    var scheduler = ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    int parallelism = scheduler.getParallelism();
    int threadCount = parallelism + 10;
    var completions = new CountDownLatch(threadCount);
    try {
      for (int index = 0; index < threadCount; index++) {
        Thread.startVirtualThread(() -> BlockedClass.countDown(completions));
      }
      await().atMost(TIMEOUT).until(() -> scheduler.getMountedVirtualThreadCount() >= parallelism);
      Thread.startVirtualThread(initializerRelease::countDown);
      assertThat(completions.await(1, TimeUnit.SECONDS))
          .as("the deadlock ends by itself")
          .isFalse();

      try (var _ = CarrierCompensator.start()) {
        assertThat(completions.await(TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
      }
    } finally {
      initializerRelease.countDown();
    }
  }
}

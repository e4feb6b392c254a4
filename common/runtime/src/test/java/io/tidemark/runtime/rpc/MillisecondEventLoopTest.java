package io.tidemark.runtime.rpc;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.netty.shaded.io.netty.channel.nio.NioIoHandler;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class MillisecondEventLoopTest {
  private static final int TIMER_COUNT = 200;

  private final AtomicInteger iterationCount = new AtomicInteger();
  private final MillisecondEventLoop eventLoop =
      new MillisecondEventLoop(
          null, task -> Thread.ofPlatform().daemon().start(task), NioIoHandler.newFactory()) {
        @Override
        protected int runIo() {
          iterationCount.incrementAndGet();
          return super.runIo();
        }
      };

  @AfterEach
  void stopEventLoop() {
    eventLoop.shutdownGracefully(0, 0, MINUTES);
  }

  @Test
  void blocksUntilEachTimerInsteadOfPolling() throws Exception {
    for (int index = 0; index < TIMER_COUNT; index++) {
      eventLoop.schedule(() -> {}, 450, MICROSECONDS).get(1, MINUTES);
    }

    assertThat(iterationCount).hasValueLessThan(5 * TIMER_COUNT);
  }

  @Test
  void runsTimersThatPrecedeThePendingOne() throws Exception {
    var _ = eventLoop.schedule(() -> {}, 1, HOURS);
    var random = new Random(1);

    for (int index = 0; index < TIMER_COUNT; index++) {
      long delayMicros = random.nextInt(2000);
      long startNanos = System.nanoTime();
      long runNanos =
          eventLoop.schedule(System::nanoTime, delayMicros, MICROSECONDS).get(1, MINUTES);

      assertThat(runNanos - startNanos).isGreaterThanOrEqualTo(MICROSECONDS.toNanos(delayMicros));
    }
  }
}

package io.tidemark.cli.kv;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyOrderedExecutorTest {
  @ParameterizedTest
  @CsvSource({"40, 2", "500, 1"})
  void limitsBytesOfUnfinishedTasks(int taskBytes, int maxTaskCount) throws InterruptedException {
    var runningCount = new AtomicInteger();
    var peakCount = new AtomicInteger();

    try (var executor = new KeyOrderedExecutor(/* maxConcurrency= */ 10, /* maxBytes= */ 100)) {
      for (int count = 0; count < 10; count++) {
        executor.submitTask(
            Set.of(),
            taskBytes,
            () -> {
              peakCount.accumulateAndGet(runningCount.incrementAndGet(), Math::max);
              Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
              runningCount.decrementAndGet();
            });
      }
    }

    assertThat(peakCount).hasValueBetween(1, maxTaskCount);
  }
}

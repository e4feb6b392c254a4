package io.tidemark.cli.kv;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.Key;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyOrderedExecutorTest {
  @Test
  @Timeout(60)
  void tasksThatWaitForAKeyDelayNoOtherTask() throws InterruptedException {
    var otherCompletion = new CountDownLatch(1);
    List<Integer> order = new CopyOnWriteArrayList<>();

    try (var executor = new KeyOrderedExecutor(/* maxConcurrency= */ 2, /* maxBytes= */ 100)) {
      try {
        for (int index : List.of(0, 1, 2, 3)) {
          executor.submitTask(
              Set.of(Key.ofUtf8("hot")),
              /* byteCount= */ 1,
              () -> {
                Uninterruptibles.awaitUninterruptibly(otherCompletion);
                order.add(index);
              });
        }
        executor.submitTask(Set.of(Key.ofUtf8("other")), 1, otherCompletion::countDown);
        otherCompletion.await();
      } finally {
        otherCompletion.countDown();
      }
    }

    assertThat(order).containsExactly(0, 1, 2, 3);
  }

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

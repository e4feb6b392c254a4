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
              (_, _) -> {
                Uninterruptibles.awaitUninterruptibly(otherCompletion);
                order.add(index);
              });
        }
        executor.submitTask(Set.of(Key.ofUtf8("other")), 1, (_, _) -> otherCompletion.countDown());
        otherCompletion.await();
      } finally {
        otherCompletion.countDown();
      }
    }

    assertThat(order).containsExactly(0, 1, 2, 3);
  }

  @Test
  @Timeout(60)
  void taskInAQueueStartsWhileItsPredecessorCommits() throws InterruptedException {
    Set<Key> keys = Set.of(Key.ofUtf8("hot"));
    var submission = new CountDownLatch(1);
    var thirdStart = new CountDownLatch(1);
    List<String> events = new CopyOnWriteArrayList<>();

    try (var executor = new KeyOrderedExecutor(/* maxConcurrency= */ 2, /* maxBytes= */ 100)) {
      executor.submitTask(keys, 1, (_, _) -> Uninterruptibles.awaitUninterruptibly(submission));
      executor.submitTask(
          keys,
          1,
          (order, _) -> {
            events.add("second is committing");
            order.recordCommitStart();
            var _ = Uninterruptibles.awaitUninterruptibly(thirdStart, Duration.ofSeconds(30));
            events.add("second has an unknown outcome");
          });
      executor.submitTask(
          keys,
          1,
          (_, predecessor) -> {
            events.add("third is locking");
            thirdStart.countDown();
            events.add("third may commit: " + predecessor.orElseThrow().awaitFirstCommit());
          });
      submission.countDown();
    }

    assertThat(events)
        .containsExactly(
            "second is committing",
            "third is locking",
            "second has an unknown outcome",
            "third may commit: false");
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
            (_, _) -> {
              peakCount.accumulateAndGet(runningCount.incrementAndGet(), Math::max);
              Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
              runningCount.decrementAndGet();
            });
      }
    }

    assertThat(peakCount).hasValueBetween(1, maxTaskCount);
  }
}

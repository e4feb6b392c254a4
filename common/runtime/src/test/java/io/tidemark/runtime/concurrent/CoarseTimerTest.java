package io.tidemark.runtime.concurrent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.grpc.Deadline;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class CoarseTimerTest {
  @Test
  void everyWaitOfVirtualThreadEndsAndNoneBeforeItsDeadline() {
    var waits =
        IntStream.range(0, 50)
            .mapToObj(
                index -> {
                  Deadline deadline = Deadlines.createDeadline(Duration.ofMillis(10L * index));
                  return startWait(new CompletableFuture<>(), deadline)
                      .thenApply(result -> result.isEmpty() && deadline.isExpired());
                })
            .toList();

    assertThat(waits).allMatch(CompletableFuture::join);
  }

  @Test
  void completionEndsWaitWithDistantDeadline() {
    var future = new CompletableFuture<String>();
    var wait = startWait(future, Deadlines.createDeadline(Duration.ofDays(1)));
    await().atMost(Duration.ofMinutes(1)).until(() -> future.getNumberOfDependents() > 0);

    future.complete("result");

    assertThat(wait.join()).hasValue("result");
  }

  private static CompletableFuture<Optional<String>> startWait(
      CompletableFuture<String> future, Deadline deadline) {
    return CompletableFuture.supplyAsync(
        () -> Deadlines.awaitResult(future, deadline), Thread::startVirtualThread);
  }
}

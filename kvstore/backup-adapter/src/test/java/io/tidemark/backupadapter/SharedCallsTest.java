package io.tidemark.backupadapter;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class SharedCallsTest {
  private static final Duration MAX_AGE = Duration.ofMillis(10);

  private final AtomicLong nanos = new AtomicLong();
  private final SharedCalls<String, String> calls =
      new SharedCalls<>(
          MAX_AGE,
          new Ticker() {
            @Override
            public long read() {
              return nanos.get();
            }
          });

  @Test
  void joinsOnlyARecentUnfinishedCallWithTheSameKey() throws Exception {
    var joiner = new FutureTask<>(() -> calls.runOrJoin("a", () -> "own"));
    Callable<String> firstAction =
        () -> {
          Thread thread = Thread.ofPlatform().start(joiner);
          while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
            Thread.sleep(1);
          }
          assertThat(calls.runOrJoin("b", () -> "other key")).isEqualTo("other key");
          nanos.addAndGet(MAX_AGE.toNanos() + 1);
          assertThat(calls.runOrJoin("a", () -> "later")).isEqualTo("later");
          return "shared";
        };

    assertThat(calls.runOrJoin("a", firstAction)).isEqualTo("shared");
    assertThat(joiner.get()).isEqualTo("shared");
    assertThat(calls.runOrJoin("a", () -> "next")).isEqualTo("next");
  }
}

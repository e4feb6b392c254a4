package io.tidemark.etcd;

import static org.awaitility.Awaitility.await;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.UnavailableException;
import java.time.Duration;
import java.util.concurrent.Callable;

final class Waits {
  private Waits() {}

  /** Repeats {@code call} while it throws {@link UnavailableException}. */
  @CanIgnoreReturnValue
  static <T> T awaitAvailable(Callable<T> call) {
    return await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptionsInstanceOf(UnavailableException.class)
        .until(call, _ -> true);
  }
}

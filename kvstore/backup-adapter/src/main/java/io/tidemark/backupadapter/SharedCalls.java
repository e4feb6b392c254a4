package io.tidemark.backupadapter;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ticker;
import io.tidemark.runtime.concurrent.Futures;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;

/** Lets calls with one key that begin at almost the same time share a result. Thread-safe. */
final class SharedCalls<K, V> {
  private record Call<V>(FutureTask<V> result, long startNanos) {}

  private final Duration maxAge;
  private final Ticker ticker;
  private final Map<K, Call<V>> pendingCalls = new ConcurrentHashMap<>();

  SharedCalls(Duration maxAge, Ticker ticker) {
    this.maxAge = maxAge;
    this.ticker = ticker;
  }

  /**
   * Joins an unfinished call for {@code key} that began within {@code maxAge}, or runs {@code
   * action}.
   */
  V runOrJoin(K key, Callable<V> action) {
    var own = new Call<>(new FutureTask<>(action), ticker.read());
    Call<V> chosen =
        requireNonNull(
            pendingCalls.merge(
                key,
                own,
                (pending, _) ->
                    !pending.result().isDone()
                            && own.startNanos() - pending.startNanos() <= maxAge.toNanos()
                        ? pending
                        : own));
    if (chosen.equals(own)) {
      own.result().run();
      pendingCalls.remove(key, own);
    }
    return Futures.awaitResult(chosen.result());
  }
}

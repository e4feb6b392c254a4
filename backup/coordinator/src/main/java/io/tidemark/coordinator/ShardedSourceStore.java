package io.tidemark.coordinator;

import io.tidemark.api.source.ShardedSource;
import io.tidemark.api.store.SourceStore;
import io.tidemark.runtime.concurrent.PeriodicTask;
import java.time.Duration;
import java.util.Map;

/** Answers a coordinator from a store that has its own timestamps. */
final class ShardedSourceStore implements SourceStore {
  private static final Duration WINDOW_INTERVAL = Duration.ofSeconds(10);

  private final ShardedSource source;
  private final PeriodicTask windowTask;
  private volatile Map<String, Duration> logWindows = Map.of();

  ShardedSourceStore(ShardedSource source) {
    this.source = source;
    windowTask =
        PeriodicTask.start(
            "estimate-log-windows",
            WINDOW_INTERVAL,
            () -> logWindows = source.estimateLogWindows());
  }

  @Override
  public long fetchTimestamp() {
    return source.readTimestamp();
  }

  @Override
  public long fetchTimestampBound() {
    return source.readTimestampBound();
  }

  @Override
  public Map<String, Duration> getLogWindows() {
    return logWindows;
  }

  @Override
  public void close() {
    windowTask.close();
    source.close();
  }
}

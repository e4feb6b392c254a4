package io.tidemark.sidecar;

import com.google.common.base.Stopwatch;
import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Keeps each task's reader open between its flushes. Thread-safe. */
final class ReaderPool implements AutoCloseable {
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

  private final IdentityHashMap<PartitionReader, Stopwatch> idleTimes = new IdentityHashMap<>();

  /** Removes and returns a reader that continues at {@code offset}. */
  synchronized Optional<PartitionReader> takeReader(int partition, long offset) {
    Optional<PartitionReader> reader =
        idleTimes.keySet().stream().filter(idle -> idle.isAt(partition, offset)).findAny();
    reader.ifPresent(idleTimes::remove);
    return reader;
  }

  synchronized void returnReader(PartitionReader reader) {
    idleTimes.put(reader, Stopwatch.createStarted());
  }

  void closeIdleReaders() {
    closeReaders(IDLE_TIMEOUT);
  }

  @Override
  public void close() {
    closeReaders(Duration.ZERO);
  }

  private synchronized void closeReaders(Duration minIdleTime) {
    List<PartitionReader> expired =
        idleTimes.entrySet().stream()
            .filter(entry -> entry.getValue().elapsed().compareTo(minIdleTime) >= 0)
            .map(Map.Entry::getKey)
            .toList();
    expired.forEach(idleTimes::remove);
    expired.forEach(PartitionReader::close);
  }
}

package io.tidemark.sidecar;

import com.google.common.base.Stopwatch;
import io.tidemark.api.GroupId;
import io.tidemark.api.feed.ChangeBatch;
import io.tidemark.api.feed.OffsetRange;
import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** Keeps each task's reader open between its flushes. Thread-safe. */
final class ReaderPool implements AutoCloseable {
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

  private final IdentityHashMap<StreamReader, Stopwatch> idleTimes = new IdentityHashMap<>();

  /** Reads with the idle reader that is at the first offset, or else with a new one. */
  ChangeBatch readBatch(
      GroupId group, OffsetRange offsets, int maxBytes, Supplier<StreamReader> openReader) {
    StreamReader reader = takeReader(group, offsets.first()).orElseGet(openReader);
    try {
      ChangeBatch batch = reader.readBatch(offsets, maxBytes);
      if (reader.shouldReopen()) {
        reader.close();
      } else {
        returnReader(reader);
      }
      return batch;
    } catch (RuntimeException e) {
      reader.close();
      throw e;
    }
  }

  private synchronized Optional<StreamReader> takeReader(GroupId group, long offset) {
    Optional<StreamReader> reader =
        idleTimes.keySet().stream().filter(idle -> idle.isAt(group, offset)).findAny();
    reader.ifPresent(idleTimes::remove);
    return reader;
  }

  private synchronized void returnReader(StreamReader reader) {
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
    List<StreamReader> expired =
        idleTimes.entrySet().stream()
            .filter(entry -> entry.getValue().elapsed().compareTo(minIdleTime) >= 0)
            .map(Map.Entry::getKey)
            .toList();
    expired.forEach(idleTimes::remove);
    expired.forEach(StreamReader::close);
  }
}

package io.tidemark.placement.timestamp;

import io.tidemark.metadata.zookeeper.LocalCopy;
import io.tidemark.runtime.concurrent.PeriodicTask;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * The highest timestamp bound that this server has seen, also in earlier runs. The bound in the
 * metadata falls if ZooKeeper loses writes. Thread-safe.
 */
public final class BoundCopy implements AutoCloseable {
  /** Shorter than the lease, by which a bound leads the timestamps that are being issued. */
  private static final Duration READ_INTERVAL = Duration.ofMillis(900);

  private final LongSupplier boundReader;
  private final AtomicLong highestTs;
  private final PeriodicTask task;

  public BoundCopy(Path dataDirectory, LongSupplier boundReader) {
    this.boundReader = boundReader;
    var copy = new LocalCopy<>(dataDirectory.resolve("timestamp-bound"), Long.class);
    highestTs = new AtomicLong(copy.readValue().orElse(0L));
    task =
        PeriodicTask.start(
            "timestamp-bound-copy", READ_INTERVAL, () -> copy.writeValue(readBound()));
  }

  /** Reads the bound in the metadata, and returns it or the highest earlier one. */
  public long readBound() {
    return highestTs.accumulateAndGet(boundReader.getAsLong(), Math::max);
  }

  @Override
  public void close() {
    task.close();
  }
}

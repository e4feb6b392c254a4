package io.tidemark.placement.timestamp;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.metadata.zookeeper.LocalCopy;
import io.tidemark.runtime.concurrent.PeriodicTask;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The highest timestamp bound that this server has seen, also in earlier runs. The bound in the
 * metadata falls if ZooKeeper loses writes. Thread-safe.
 */
public final class BoundCopy implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(BoundCopy.class);

  /** Shorter than the lease, by which a bound leads the timestamps that are being issued. */
  private static final Duration READ_INTERVAL = Duration.ofMillis(900);

  /** A smaller step, a read interval and a renewal interval together fit in the lease. */
  private static final Duration MIN_CLOCK_STEP = Duration.ofMillis(500);

  private final LocalCopy<Long> copy;
  private final InstantSource clock;
  private final Duration saveTimeout;
  private final LongSupplier boundReader;
  private final AtomicLong highestTs;
  private final WriteMonitor writeMonitor = new WriteMonitor(Ticker.systemTicker());
  private final PeriodicTask task;

  /** The wall time minus the monotonic time at the last {@link #secureBound}. Guarded by this. */
  private OptionalLong clockOffsetMillis = OptionalLong.empty();

  /** That offset from before the last bound was computed. Guarded by this. */
  private long earlierOffsetMillis;

  public BoundCopy(Path dataDirectory, LongSupplier boundReader) {
    this(dataDirectory, boundReader, InstantSource.system(), READ_INTERVAL);
  }

  BoundCopy(
      Path dataDirectory, LongSupplier boundReader, InstantSource clock, Duration saveTimeout) {
    this.saveTimeout = saveTimeout;
    this.clock = clock;
    this.boundReader = boundReader;
    earlierOffsetMillis = readClockOffsetMillis();
    copy = new LocalCopy<>(dataDirectory.resolve("timestamp-bound"), Long.class);
    highestTs = new AtomicLong(copy.readValue().orElse(0L));
    task = PeriodicTask.start("timestamp-bound-copy", READ_INTERVAL, () -> saveBound(readBound()));
  }

  /** Reads the bound in the metadata, and returns it or the highest earlier one. */
  public long readBound() {
    return highestTs.accumulateAndGet(boundReader.getAsLong(), Math::max);
  }

  /**
   * Must be called with each replicated bound before the leader uses it. The periodic copy covers
   * the timestamps of a steady clock. A process's first bound, or one after a forward step, can
   * exceed it, so it is saved now. After a step, the call also waits for the standbys' copies. A
   * step can follow the computation of {@code boundTs}, so the next bound is treated the same.
   */
  public synchronized void secureBound(long boundTs) {
    long offsetMillis = readClockOffsetMillis();
    long lastOffsetMillis = clockOffsetMillis.orElse(earlierOffsetMillis);
    if (clockOffsetMillis.isEmpty()) {
      trySaveBound(boundTs);
    } else if (offsetMillis - Math.min(earlierOffsetMillis, lastOffsetMillis)
        > MIN_CLOCK_STEP.toMillis()) {
      var stopwatch = Stopwatch.createStarted();
      trySaveBound(boundTs);
      Uninterruptibles.sleepUninterruptibly(READ_INTERVAL.minus(stopwatch.elapsed()));
    }
    earlierOffsetMillis = lastOffsetMillis;
    clockOffsetMillis = OptionalLong.of(offsetMillis);
  }

  private long readClockOffsetMillis() {
    return clock.millis() - TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  /** Returns the error of the latest write of the copy, if it failed or hangs. Never blocks. */
  public Optional<String> findWriteError() {
    return writeMonitor.findError();
  }

  /** ZooKeeper has the bound, so a full or hung local disk must not stop timestamps. */
  private void trySaveBound(long boundTs) {
    var write = new FutureTask<>(() -> saveBound(boundTs), true);
    Thread.ofPlatform().name("timestamp-bound-save").daemon().start(write);
    try {
      var _ = Uninterruptibles.getUninterruptibly(write, saveTimeout);
    } catch (ExecutionException | TimeoutException e) {
      logger.warn(
          "Using the timestamp bound {} without a copy in {}: {}",
          boundTs,
          copy.file(),
          e.toString());
    }
  }

  /** Locks only the file, so that a stalled periodic write does not delay a steady renewal. */
  private void saveBound(long boundTs) {
    synchronized (copy) {
      writeMonitor.runWrite(() -> copy.writeValue(highestTs.accumulateAndGet(boundTs, Math::max)));
    }
  }

  @Override
  public void close() {
    task.close();
  }
}

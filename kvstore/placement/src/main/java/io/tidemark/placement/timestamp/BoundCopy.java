package io.tidemark.placement.timestamp;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.metadata.zookeeper.LocalCopy;
import io.tidemark.runtime.concurrent.PeriodicTask;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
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

  private static final double FAILURE_LOGS_PER_SECOND = 0.2;

  private final LocalCopy<Long> copy;
  private final Duration saveTimeout;
  private final LongSupplier boundReader;
  private final AtomicLong highestTs;
  private final WriteMonitor writeMonitor = new WriteMonitor(Ticker.systemTicker());
  private final RateLimiter failureLogLimiter = RateLimiter.create(FAILURE_LOGS_PER_SECOND);
  private final Executor writer;
  private final PeriodicTask task;

  /** The last write that {@link #secureBound} has started. Guarded by this. */
  private Future<?> lastSave = CompletableFuture.completedFuture(null);

  /** The highest bound that this process has written. Guarded by {@code copy}. */
  private long savedTs = -1;

  public BoundCopy(Path dataDirectory, LongSupplier boundReader) {
    this(
        dataDirectory,
        boundReader,
        READ_INTERVAL,
        write -> Thread.ofPlatform().name("timestamp-bound-save").daemon().start(write));
  }

  BoundCopy(Path dataDirectory, LongSupplier boundReader, Duration saveTimeout, Executor writer) {
    this.writer = writer;
    this.saveTimeout = saveTimeout;
    this.boundReader = boundReader;
    copy = new LocalCopy<>(dataDirectory.resolve("timestamp-bound"), Long.class);
    highestTs = new AtomicLong(copy.readValue().orElse(0L));
    task = PeriodicTask.start("timestamp-bound-copy", READ_INTERVAL, this::copyBound);
  }

  /** Reads the bound in the metadata, and returns it or the highest earlier one. */
  public long readBound() {
    return highestTs.accumulateAndGet(boundReader.getAsLong(), Math::max);
  }

  /**
   * Saves a replicated bound, which the leader must do before it uses that bound. ZooKeeper has it
   * too, so a full or hung local disk must not stop timestamps: the call returns after a failure or
   * {@code saveTimeout}, and at once while an earlier save hangs.
   */
  public synchronized void secureBound(long boundTs) {
    highestTs.accumulateAndGet(boundTs, Math::max);
    if (!lastSave.isDone()) {
      return;
    }
    lastSave = CompletableFuture.runAsync(this::saveHighestBound, writer);
    try {
      var _ = Uninterruptibles.getUninterruptibly(lastSave, saveTimeout);
    } catch (ExecutionException | TimeoutException e) {
      if (failureLogLimiter.tryAcquire()) {
        logger.warn(
            "Using the timestamp bound {} without a copy in {}: {}",
            boundTs,
            copy.file(),
            e.toString());
      }
    }
  }

  /** Returns the error of the latest write of the copy, if it failed or hangs. Never blocks. */
  public Optional<String> findWriteError() {
    return writeMonitor.findError();
  }

  private void copyBound() {
    var _ = readBound();
    saveHighestBound();
  }

  private void saveHighestBound() {
    synchronized (copy) {
      long boundTs = highestTs.get();
      if (boundTs > savedTs) {
        writeMonitor.runWrite(() -> copy.writeValue(boundTs));
        savedTs = boundTs;
      }
    }
  }

  @Override
  public void close() {
    task.close();
  }
}

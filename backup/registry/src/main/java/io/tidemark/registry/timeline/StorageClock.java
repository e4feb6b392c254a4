package io.tidemark.registry.timeline;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The clock of one storage. It is read in the background, and extrapolated with the monotonic
 * clock, so a step of a wall clock shows at once and an outage of the storage stalls nothing.
 * Thread-safe.
 */
final class StorageClock {
  /** An HTTP date is rounded down to a second. */
  private static final Duration RESOLUTION = Duration.ofSeconds(1);

  /** A slower response bounds the time too loosely. */
  private static final Duration MAX_READ_TIME = Duration.ofSeconds(5);

  /** A time that the storage showed between two readings of the ticker; empty without a clock. */
  private record Sample(Optional<Instant> time, long requestNanos, long responseNanos) {}

  private final Supplier<Optional<Instant>> reader;
  private final Ticker ticker;
  private final Executor executor;
  private volatile @Nullable Sample sample;
  private volatile String failureMessage = "it has not answered";

  /** The latest read, and when it began. Guarded by this. */
  private @Nullable CompletableFuture<Boolean> read;

  private long readNanos;

  StorageClock(Supplier<Optional<Instant>> reader, Ticker ticker, Executor executor) {
    this.executor = executor;
    this.reader = reader;
    this.ticker = ticker;
  }

  /** Starts a read unless one is pending or began within {@code interval}. Returns the latest. */
  synchronized Future<Boolean> startRead(Duration interval) {
    if (read == null || (read.isDone() && ticker.read() - readNanos >= interval.toNanos())) {
      readNanos = ticker.read();
      read = CompletableFuture.supplyAsync(this::readSample, executor);
    }
    // A caller that stops waiting cancels only its copy.
    return read.copy();
  }

  /** Returns whether the storage is known to have answered, now or earlier. */
  private boolean readSample() {
    long requestNanos = ticker.read();
    try {
      Optional<Instant> time = reader.get();
      long responseNanos = ticker.read();
      if (responseNanos - requestNanos <= MAX_READ_TIME.toNanos()) {
        sample = new Sample(time, requestNanos, responseNanos);
      } else {
        failureMessage = "it has not answered within %d s".formatted(MAX_READ_TIME.toSeconds());
      }
    } catch (RuntimeException e) {
      failureMessage = String.valueOf(e.getMessage());
    }
    return sample != null;
  }

  /** Returns why no read has succeeded yet, or empty if one has. */
  Optional<String> findFailure() {
    return sample == null ? Optional.of(failureMessage) : Optional.empty();
  }

  /** Bounds the storage's time between two readings of the ticker, if that is known. */
  Optional<TimeBounds> findTime(long startNanos, long endNanos) {
    Sample known = sample;
    return known == null
        ? Optional.empty()
        : known
            .time()
            .map(
                time ->
                    new TimeBounds(
                        time.plusNanos(startNanos - known.responseNanos()),
                        time.plus(RESOLUTION).plusNanos(endNanos - known.requestNanos())));
  }
}

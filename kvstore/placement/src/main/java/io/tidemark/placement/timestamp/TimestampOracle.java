package io.tidemark.placement.timestamp;

import com.google.common.base.Ticker;
import io.grpc.Status;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Limits;
import io.tidemark.api.Timestamps;
import io.tidemark.api.UnavailableException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.OptionalLong;
import java.util.function.LongPredicate;

/**
 * Issues the timestamps of one placement term. Thread-safe.
 *
 * <p>Two limits order them with those of other terms:
 *
 * <ul>
 *   <li>No timestamp exceeds the replicated <b>bound</b>, and a successor issues none until its own
 *       clock has passed that bound. It waits rather than jumps ahead, since a timestamp from the
 *       future would make the backup lag look smaller than it is.
 *   <li>None is issued after the <b>lease</b> ends, which is measured on the monotonic clock, and a
 *       successor issues none before then. Otherwise a deposed leader with a slow clock could still
 *       be below its bound while its successor is already issuing higher timestamps.
 * </ul>
 *
 * <p>A leader that stops cleanly tells its successor its last timestamp, which replaces both waits.
 */
public final class TimestampOracle {
  public static final int MAX_BATCH_SIZE = 1 << 16;

  /** A large batch may start this far after the clock. Such batches could outrun it. */
  private static final Duration MAX_LARGE_BATCH_LEAD = Duration.ofMillis(1);

  /** Is higher, so that a caller of large batches cannot starve the others. */
  private static final Duration MAX_SMALL_BATCH_LEAD = Duration.ofMillis(20);

  private static final int MAX_SMALL_BATCH_SIZE = 1024;

  /** Timestamps have about 262 values in a microsecond, so this is half of the clock's rate. */
  private static final int NANOS_PER_REFERENCE_TS = 8;

  private final InstantSource clock;
  private final Ticker ticker;
  private final Duration leaseDuration;
  private final long predecessorBoundTs;
  private final long predecessorLeaseEndNanos;
  private boolean isStopped;
  private long lastTs;
  private long boundTs;
  private long leaseEndNanos;

  /** The highest clock reading of the term, and the monotonic time of that reading. */
  private long highestClockTs;

  private long highestClockNanos;

  /** Creates an oracle that issues nothing until {@link #renewLease} has succeeded. */
  public TimestampOracle(
      InstantSource clock,
      Ticker ticker,
      Duration leaseDuration,
      long predecessorBoundTs,
      long predecessorLeaseEndNanos) {
    this.clock = clock;
    this.ticker = ticker;
    this.leaseDuration = leaseDuration;
    this.predecessorLeaseEndNanos = predecessorLeaseEndNanos;
    this.predecessorBoundTs = predecessorBoundTs;
    lastTs = predecessorBoundTs;
    boundTs = predecessorBoundTs;
    leaseEndNanos = ticker.read();
  }

  /**
   * Returns the first of {@code count} consecutive timestamps. Never blocks.
   *
   * <p>The {@link Limits#MAX_SHARED_LOCKS} timestamps after each batch are never issued.
   * Transactions can commit at them, and every timestamp that is issued afterward must be greater.
   */
  public synchronized long allocateTimestamps(int count) {
    if (count < 1 || count > MAX_BATCH_SIZE) {
      throw new InvalidInputException(
          "count must be from 1 to %d: %s"
              .formatted(MAX_BATCH_SIZE, Integer.toUnsignedString(count)));
    }
    if (isStopped) {
      throw new UnavailableException("the term of this placement leader has ended");
    }
    if (!hasPredecessorLeaseEnded()) {
      throw new UnavailableException("placement is waiting for the previous leader's lease to end");
    }
    long clockTs = Timestamps.fromMillis(clock.millis());
    if (lastTs == predecessorBoundTs && clockTs <= predecessorBoundTs) {
      throw new UnavailableException(
          "placement is waiting for its clock to pass the previous leader's timestamp bound "
              + Timestamps.format(predecessorBoundTs));
    }
    long firstTs = Math.max(lastTs + 1, clockTs);
    long lastSkippedTs = firstTs + count - 1 + Limits.MAX_SHARED_LOCKS;
    if (lastSkippedTs > boundTs || ticker.read() - leaseEndNanos >= 0) {
      throw new UnavailableException(
          "placement has not renewed its timestamp lease with the metadata servers");
    }
    checkLead(firstTs, count, clockTs);
    lastTs = lastSkippedTs;
    return firstTs;
  }

  /**
   * Extends the bound and the lease. Allocation continues meanwhile. Call from one thread.
   *
   * @param boundWriter replicates a new bound, and returns false if the term has ended
   */
  public void renewLease(LongPredicate boundWriter) {
    long startNanos = ticker.read();
    long newBoundTs = computeNextBound();
    if (boundWriter.test(newBoundTs)) {
      synchronized (this) {
        boundTs = Math.max(boundTs, newBoundTs);
        leaseEndNanos = startNanos + leaseDuration.toNanos();
      }
    }
  }

  /**
   * Stops permanently, and returns a timestamp that no term so far has exceeded or will exceed.
   * Returns empty while the previous leader may still be issuing timestamps.
   */
  public synchronized OptionalLong stopAllocation() {
    isStopped = true;
    return hasPredecessorLeaseEnded() ? OptionalLong.of(lastTs) : OptionalLong.empty();
  }

  /** After the clock has stepped back, the limit still rises, but slowly enough to be overtaken. */
  private void checkLead(long firstTs, int count, long clockTs) {
    long nowNanos = ticker.read();
    if (clockTs >= highestClockTs) {
      highestClockTs = clockTs;
      highestClockNanos = nowNanos;
    }
    long referenceTs = highestClockTs + (nowNanos - highestClockNanos) / NANOS_PER_REFERENCE_TS;
    Duration maxLead = count > MAX_SMALL_BATCH_SIZE ? MAX_LARGE_BATCH_LEAD : MAX_SMALL_BATCH_LEAD;
    if (firstTs > Timestamps.plus(referenceTs, maxLead)) {
      throw Status.RESOURCE_EXHAUSTED
          .withDescription(
              "a batch with count=%d would start over %d ms after placement's clock"
                  .formatted(count, maxLead.toMillis()))
          .asRuntimeException();
    }
  }

  private boolean hasPredecessorLeaseEnded() {
    return ticker.read() - predecessorLeaseEndNanos >= 0;
  }

  /** A term that has issued nothing adds no lead, or a crash loop would outrun the clock. */
  private synchronized long computeNextBound() {
    long clockTs = Timestamps.fromMillis(clock.millis());
    return Timestamps.plus(
        lastTs == predecessorBoundTs ? clockTs : Math.max(clockTs, lastTs), leaseDuration);
  }
}

package io.tidemark.node.ingest;

import com.google.common.base.Ticker;
import io.tidemark.api.TidemarkException;
import io.tidemark.runtime.file.DiskReserve;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongSupplier;

/**
 * Admits the data of restores, moves and rollbacks to this node's disk. A follower cannot refuse a
 * replicated file, so each leader leases the space first. A lease counts as used space until its
 * file has had time to arrive, which keeps concurrent leaders from taking the same space.
 * Thread-safe.
 */
public final class DiskSpaceLeases {
  static final Duration LEASE_DURATION = Duration.ofSeconds(2);

  private record Lease(long byteCount, long timeNanos) {}

  private final DiskReserve reserve;
  private final LongSupplier promisedBytes;
  private final Ticker ticker;
  private final Queue<Lease> leases = new ArrayDeque<>();

  /** {@code promisedBytes} measures the space that data which is already admitted will yet take. */
  public DiskSpaceLeases(DiskReserve reserve, LongSupplier promisedBytes, Ticker ticker) {
    this.promisedBytes = promisedBytes;
    this.reserve = reserve;
    this.ticker = ticker;
  }

  /**
   * Leases {@code byteCount}, or returns false if that must wait until earlier leases expire.
   *
   * @throws TidemarkException if the disk lacks the space even without those leases
   */
  public synchronized boolean tryAcquireLease(long byteCount) {
    long requiredBytes = byteCount + promisedBytes.getAsLong();
    reserve.checkAvailable(requiredBytes);
    long nowNanos = ticker.read();
    leases.removeIf(lease -> nowNanos - lease.timeNanos() >= LEASE_DURATION.toNanos());
    long leasedBytes = leases.stream().mapToLong(Lease::byteCount).sum();
    if (leasedBytes + requiredBytes > reserve.measureAvailableBytes()) {
      return false;
    }
    leases.add(new Lease(byteCount, nowNanos));
    return true;
  }
}

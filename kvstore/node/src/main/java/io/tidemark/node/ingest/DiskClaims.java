package io.tidemark.node.ingest;

import com.google.common.base.Ticker;
import io.tidemark.api.TidemarkException;
import io.tidemark.runtime.file.DiskReserve;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Admits the files of restores and moves to this node's disk. A follower cannot refuse a replicated
 * file, so each leader claims the space first. A claim counts as used space until its file has had
 * time to arrive, which keeps concurrent leaders from taking the same space. Thread-safe.
 */
public final class DiskClaims {
  static final Duration CLAIM_LIFETIME = Duration.ofSeconds(2);

  private record Claim(long byteCount, long timeNanos) {}

  private final DiskReserve reserve;
  private final Ticker ticker;
  private final Queue<Claim> claims = new ArrayDeque<>();

  public DiskClaims(DiskReserve reserve, Ticker ticker) {
    this.reserve = reserve;
    this.ticker = ticker;
  }

  /**
   * Claims {@code byteCount}, or returns false if that must wait until earlier claims expire.
   *
   * @throws TidemarkException if the disk lacks the space even without those claims
   */
  public synchronized boolean tryClaim(long byteCount) {
    reserve.checkAvailable(byteCount);
    long nowNanos = ticker.read();
    claims.removeIf(claim -> nowNanos - claim.timeNanos() >= CLAIM_LIFETIME.toNanos());
    long claimedBytes = claims.stream().mapToLong(Claim::byteCount).sum();
    if (claimedBytes + byteCount > reserve.measureAvailableBytes()) {
      return false;
    }
    claims.add(new Claim(byteCount, nowNanos));
    return true;
  }
}

package io.tidemark.agent.flush;

import io.tidemark.api.Key;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.OpenLock;
import io.tidemark.archive.proto.SegmentFooter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The open locks that earlier segments of a run hold. Not thread-safe.
 *
 * <p>Invariant: each lock that a report has passed is in a segment of that report's delta chain,
 * with an expiry at or after the report's watermark. So whoever can decode the report has read the
 * lock, and a segment's locks are needless for any time after their expiry.
 */
final class StoredLocks {
  /** Doubling the age of a stalled lock with each copy stores it only a few times. */
  private static final Duration MIN_LIFETIME = Duration.ofMillis(500);

  private record LockId(Key key, long startTs) {}

  private Map<LockId, Long> expiryTsByLock = Map.of();

  /** Call before each full report, which a reader can use without any earlier segment. */
  void startChain() {
    expiryTsByLock = Map.of();
  }

  /**
   * Returns those of {@code openLocks} that the next segment must hold, and describes them in its
   * {@code footer}.
   *
   * @param watermarkTs at least the watermark that has passed each lock
   */
  List<OpenLock> selectNewLocks(
      List<OpenLock> openLocks, long watermarkTs, SegmentFooter.Builder footer) {
    Map<LockId, Long> unexpired = new HashMap<>();
    List<OpenLock> newLocks = new ArrayList<>();
    for (OpenLock lock : openLocks) {
      var id = new LockId(lock.key(), lock.startTs());
      Long expiryTs = expiryTsByLock.get(id);
      if (expiryTs != null && expiryTs >= watermarkTs) {
        unexpired.put(id, expiryTs);
      } else {
        newLocks.add(lock);
      }
    }
    if (!newLocks.isEmpty()) {
      long minCommitTs = newLocks.stream().mapToLong(OpenLock::minCommitTs).min().orElseThrow();
      long expiryTs =
          Math.clamp(
              watermarkTs + (watermarkTs - minCommitTs),
              Timestamps.plus(watermarkTs, MIN_LIFETIME),
              Timestamps.plus(watermarkTs, OpenLock.MAX_AGE));
      footer.getLocksBuilder().setMinCommitTs(minCommitTs).setExpiryTs(expiryTs);
      newLocks.forEach(lock -> unexpired.put(new LockId(lock.key(), lock.startTs()), expiryTs));
    }
    expiryTsByLock = unexpired;
    return newLocks;
  }
}

package io.tidemark.agent.flush;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Key;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.OpenLock;
import io.tidemark.archive.proto.SegmentFooter;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class StoredLocksTest {
  private static final Duration FLUSH_INTERVAL = Duration.ofMillis(250);

  @Test
  void aStalledLockIsStoredRarelyAndNeverExpires() {
    var storedLocks = new StoredLocks();
    var lock = new OpenLock(Key.ofUtf8("a"), 1, 2, null);
    int storeCount = 0;
    long expiryTs = 0;
    for (int flush = 1; flush <= 60; flush++) {
      long watermarkTs = Timestamps.plus(2, FLUSH_INTERVAL.multipliedBy(flush));
      var footer = SegmentFooter.newBuilder();
      storeCount += storedLocks.selectNewLocks(List.of(lock), watermarkTs, footer).size();
      expiryTs = Math.max(expiryTs, footer.getLocks().getExpiryTs());
      assertThat(expiryTs).isGreaterThanOrEqualTo(watermarkTs);
    }
    assertThat(storeCount).isEqualTo(5);
  }
}

package io.tidemark.api.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.RegionSet;
import io.tidemark.api.Timestamps;
import java.util.List;
import org.junit.jupiter.api.Test;

class WatermarkTest {
  private static final long CLOSED_TS = Timestamps.fromMillis(10_000);
  private static final RegionWatermark RECENT_LOCK = createLock("a", 9_990);
  private static final RegionWatermark OLDEST_RECENT_LOCK = createLock("b", 9_900);
  private static final RegionWatermark OLD_LOCK = createLock("c", 4_000);

  private final Watermark watermark =
      new Watermark(
          new GroupId(1),
          7,
          CLOSED_TS,
          0,
          RegionSet.of(RECENT_LOCK.range(), OLDEST_RECENT_LOCK.range(), OLD_LOCK.range()),
          List.of(RECENT_LOCK, OLDEST_RECENT_LOCK, OLD_LOCK),
          List.of(),
          List.of());

  @Test
  void foldsRecentLocksAndKeepsOldOnes() {
    Watermark folded = watermark.foldRecentLocks(KeyRanges.ALL);

    assertThat(folded.closedTs()).isEqualTo(OLDEST_RECENT_LOCK.resolvedTs());
    assertThat(folded.lockedRegions()).containsExactly(OLD_LOCK);
  }

  @Test
  void keepsLocksOutsideTheRangesWithoutLoweringTheClosedTimestamp() {
    Watermark folded = watermark.foldRecentLocks(KeyRanges.of(RECENT_LOCK.range()));

    assertThat(folded.closedTs()).isEqualTo(RECENT_LOCK.resolvedTs());
    assertThat(folded.lockedRegions()).containsExactly(OLDEST_RECENT_LOCK, OLD_LOCK);
  }

  private static RegionWatermark createLock(String prefix, long resolvedMillis) {
    return new RegionWatermark(
        KeyRange.ofPrefix(Key.ofUtf8(prefix)), Timestamps.fromMillis(resolvedMillis));
  }
}

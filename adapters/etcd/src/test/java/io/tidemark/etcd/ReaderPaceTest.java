package io.tidemark.etcd;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReaderPaceTest {
  private final GrowingTimeout period = new GrowingTimeout(Duration.ofSeconds(10));
  private long nanos;

  @ParameterizedTest
  @CsvSource({"8,1,100,true", "8,1,-100,false", "1,8,100,false", "4,0,100,false"})
  void fallsBehindOnlyIfTheBacklogGrowsDuringAPeriodOfWaiting(
      int receiveSeconds, int idleSeconds, int backlogChange, boolean expected) {
    assertThat(readTwoBatches(receiveSeconds, idleSeconds, backlogChange)).isEqualTo(expected);
    assertThat(period.getTimeout()).hasSeconds(expected ? 20 : 10);
  }

  @Test
  void leavesASlowMemberAfterASwitchAlthoughTheBacklogShrinks() {
    assertThat(readTwoBatches(8, 1, 100)).isTrue();

    assertThat(readTwoBatches(1, 15, -100)).isFalse();
    assertThat(readTwoBatches(15, 1, -100)).isTrue();
  }

  /** Returns whether a new reader has fallen behind. */
  private boolean readTwoBatches(int receiveSeconds, int idleSeconds, int backlogChange) {
    var pace =
        new ReaderPace(
            period,
            new Ticker() {
              @Override
              public long read() {
                return nanos;
              }
            });
    for (int batch = 0; batch < 2; batch++) {
      nanos += Duration.ofSeconds(idleSeconds).toNanos();
      pace.startBatch();
      nanos += Duration.ofSeconds(receiveSeconds).toNanos();
      pace.finishBatch(1000 + (long) batch * backlogChange);
    }
    return pace.isFallingBehind();
  }
}

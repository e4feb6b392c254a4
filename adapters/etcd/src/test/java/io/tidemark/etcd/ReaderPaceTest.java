package io.tidemark.etcd;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReaderPaceTest {
  private long nanos;

  @ParameterizedTest
  @CsvSource({"9,1,100,true", "9,1,-100,false", "1,9,100,false", "4,0,100,false"})
  void fallsBehindOnlyIfTheBacklogGrowsDuringAPeriodOfWaiting(
      int receiveSeconds, int idleSeconds, int backlogChange, boolean expected) {
    var period = new GrowingTimeout(Duration.ofSeconds(10));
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

    assertThat(pace.isFallingBehind()).isEqualTo(expected);
    assertThat(period.getTimeout()).hasSeconds(expected ? 20 : 10);
  }
}

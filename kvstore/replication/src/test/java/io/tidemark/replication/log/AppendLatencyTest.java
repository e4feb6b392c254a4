package io.tidemark.replication.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import org.junit.jupiter.api.Test;

class AppendLatencyTest extends Ticker {
  private long nowNanos;

  @Override
  public long read() {
    return nowNanos;
  }

  @Test
  void reportsARunningAppendRepeatedlyAndAFinishedOneOnce() {
    var latency = new AppendLatency(this);
    latency.startAppend();
    nowNanos = 300;
    assertThat(latency.pollMaximum()).hasNanos(300);

    nowNanos = 700;
    latency.finishAppend();
    latency.startAppend();
    nowNanos = 710;
    latency.finishAppend();

    assertThat(latency.pollMaximum()).hasNanos(700);
    assertThat(latency.pollMaximum()).isZero();
  }
}

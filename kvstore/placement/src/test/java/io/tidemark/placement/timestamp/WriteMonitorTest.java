package io.tidemark.placement.timestamp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import io.tidemark.api.TidemarkException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class WriteMonitorTest {
  private long nowNanos;
  private final WriteMonitor monitor =
      new WriteMonitor(
          new Ticker() {
            @Override
            public long read() {
              return nowNanos;
            }
          });

  @Test
  void reportsAFailureUntilAWriteSucceeds() {
    var failure = new TidemarkException("no space left");
    assertThatThrownBy(
            () ->
                monitor.runWrite(
                    () -> {
                      throw failure;
                    }))
        .isSameAs(failure);

    monitor.runWrite(() -> assertThat(monitor.findError()).hasValue("no space left"));

    assertThat(monitor.findError()).isEmpty();
  }

  @Test
  void reportsAWriteWhileItHangs() {
    monitor.runWrite(
        () -> {
          assertThat(monitor.findError()).isEmpty();
          nowNanos += Duration.ofSeconds(11).toNanos();
          assertThat(monitor.findError()).hasValue("a write has been pending for over 10 s");
        });

    assertThat(monitor.findError()).isEmpty();
  }
}

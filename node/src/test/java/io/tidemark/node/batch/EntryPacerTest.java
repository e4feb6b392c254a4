package io.tidemark.node.batch;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EntryPacerTest {
  private final EntryPacer pacer = new EntryPacer(Duration.ofNanos(100), 0);

  @Test
  void allowsSameBurstAfterAnyIdleTime() {
    assertThat(countImmediateEntries(0)).isEqualTo(EntryPacer.BURST_ENTRY_COUNT);
    assertThat(countImmediateEntries(1_000_000)).isEqualTo(EntryPacer.BURST_ENTRY_COUNT);
  }

  @Test
  void allowsOneEntryPerIntervalUnderLoad() {
    int entryCount =
        IntStream.rangeClosed(0, 1000).map(step -> countImmediateEntries(step * 30L)).sum();

    assertThat(entryCount).isEqualTo(EntryPacer.BURST_ENTRY_COUNT + 300);
  }

  @Test
  void delaysByAtMostOneIntervalAfterEarlyEntries() {
    for (int count = 0; count < 50; count++) {
      pacer.recordEntry(10);
    }

    assertThat(pacer.getDelayNanos(10)).isEqualTo(100);
  }

  private int countImmediateEntries(long nowNanos) {
    int count = 0;
    for (; pacer.getDelayNanos(nowNanos) == 0; count++) {
      pacer.recordEntry(nowNanos);
    }
    return count;
  }
}

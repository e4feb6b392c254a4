package io.tidemark.node.batch;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    assertThat(pacer.getDelayNanos(10)).isEqualTo(90);
  }

  @Test
  void keepsItsScheduleThroughEarlyAndLateEntriesAndIdleTime() {
    for (long nowNanos : new long[] {0, 37, 160, 199, 12_345}) {
      countImmediateEntries(nowNanos);
      pacer.recordEntry(nowNanos);

      assertThat(pacer.findSchedule(nowNanos))
          .hasValue(new EntrySchedule(nowNanos / 100 * 100 + 100, 100));
    }
  }

  @Test
  void expectsEntryOnlyShortlyBeforeItAndAfterPacedCommands() {
    long delayNanos = EntryPacer.SHORT_DELAY_NANOS;
    var slowPacer = new EntryPacer(Duration.ofNanos(3 * delayNanos), 0);
    for (int count = 0; count < EntryPacer.BURST_ENTRY_COUNT; count++) {
      slowPacer.recordCommand(0);
      slowPacer.recordEntry(0);
    }

    assertThat(slowPacer.expectsEntrySoon(delayNanos)).isFalse();
    assertThat(slowPacer.expectsEntrySoon(2 * delayNanos)).isTrue();
    slowPacer.recordEntry(delayNanos);
    assertThat(slowPacer.expectsEntrySoon(2 * delayNanos)).isFalse();
  }

  @Test
  void hasNoScheduleWhileItHasTokens() {
    pacer.recordEntry(0);

    assertThat(pacer.findSchedule(0)).isEmpty();
  }

  @Test
  void barelyDelaysClientThatWaitsForEachAnswer() {
    long roundTripNanos = 15;
    long nowNanos = 0;
    for (int count = 0; count < 1000; count++) {
      pacer.recordCommand(nowNanos);
      nowNanos += pacer.getDelayNanos(nowNanos);
      pacer.recordEntry(nowNanos);
      nowNanos += roundTripNanos;
    }

    assertThat(nowNanos / 1000).isLessThan(2 * roundTripNanos);
    countImmediateEntries(nowNanos);
    assertThat(pacer.findSchedule(nowNanos)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(doubles = {1, 1.5, 2, 3, 5, 20})
  void keepsEntryRateUnderIndependentArrivals(double commandsPerInterval) {
    var random = new Random(1);
    int intervalCount = 10_000;
    int entryCount = 0;
    boolean hasCommands = false;
    for (long nowNanos = 0; nowNanos < 100L * intervalCount; nowNanos++) {
      if (random.nextDouble(100) < commandsPerInterval) {
        pacer.recordCommand(nowNanos);
        hasCommands = true;
      }
      if (hasCommands && pacer.getDelayNanos(nowNanos) == 0) {
        pacer.recordEntry(nowNanos);
        hasCommands = false;
        entryCount++;
      }
    }

    assertThat((double) entryCount / intervalCount).isLessThan(1.05);
  }

  private int countImmediateEntries(long nowNanos) {
    int count = 0;
    for (; pacer.getDelayNanos(nowNanos) == 0; count++) {
      pacer.recordEntry(nowNanos);
    }
    return count;
  }
}

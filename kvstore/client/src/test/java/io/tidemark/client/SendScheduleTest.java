package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class SendScheduleTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long INTERVAL = 16 * MILLISECOND;
  private static final long MARGIN = INTERVAL / SendSchedule.MARGINS_PER_INTERVAL;

  private final SendSchedule schedule = createSchedule(Duration.ofMillis(2));

  @Test
  void sendsAtOnceAndThenPausesWhileTheNodeHasNoSchedule() {
    assertThat(schedule.scheduleOperation(5)).isEqualTo(5);
    schedule.recordSend(5);

    assertThat(schedule.scheduleOperation(6)).isEqualTo(5 + 2 * MILLISECOND);
  }

  @Test
  void holdsOperationsUntilShortlyBeforeTheNextEntry() {
    schedule.recordSchedule(INTERVAL, INTERVAL, 0);

    assertThat(schedule.scheduleOperation(1)).isEqualTo(INTERVAL - MARGIN);
    assertThat(schedule.scheduleOperation(INTERVAL - MARGIN + 1)).isEqualTo(2 * INTERVAL - MARGIN);
    assertThat(schedule.scheduleOperation(5 * INTERVAL)).isEqualTo(6 * INTERVAL - MARGIN);
  }

  @Test
  void delaysCleanupOnlyForBusyNode() {
    assertThat(schedule.scheduleCleanup(1)).isEqualTo(1);

    schedule.recordSchedule(INTERVAL, INTERVAL, 0);
    assertThat(schedule.scheduleCleanup(1))
        .isEqualTo((SendSchedule.CLEANUP_DELAY_INTERVALS + 1) * INTERVAL - MARGIN);
  }

  @Test
  void pauseAsLongAsTheIntervalSkipsNoEntry() {
    SendSchedule slowSchedule = createSchedule(Duration.ofNanos(INTERVAL));
    slowSchedule.recordSchedule(INTERVAL, INTERVAL, 0);
    slowSchedule.recordSend(INTERVAL - MARGIN + MILLISECOND);

    assertThat(slowSchedule.scheduleOperation(INTERVAL)).isEqualTo(2 * INTERVAL - MARGIN);
  }

  @Test
  void forgetsScheduleThatIsWithdrawnOrOld() {
    schedule.recordSchedule(INTERVAL, INTERVAL, 0);
    long expiryNanos = SendSchedule.SCHEDULE_TTL_NANOS;
    assertThat(schedule.scheduleOperation(expiryNanos)).isEqualTo(expiryNanos);

    schedule.recordSchedule(0, 0, 1);
    assertThat(schedule.scheduleOperation(2)).isEqualTo(2);
  }

  @Test
  void followsLastingDelayButBarelyOneDelayedMessage() {
    long delayNanos = 4 * MILLISECOND;
    schedule.recordSchedule(INTERVAL, INTERVAL, 0);

    schedule.recordSchedule(INTERVAL, 7 * INTERVAL - delayNanos, 0);
    assertThat(schedule.computeSendNanos(0)).isEqualTo(INTERVAL - MARGIN - delayNanos / 4);

    for (int index = 0; index < 100; index++) {
      schedule.recordSchedule(INTERVAL, index * INTERVAL - delayNanos, 0);
    }
    assertThat(schedule.computeSendNanos(0) - (INTERVAL - MARGIN - delayNanos)).isBetween(0L, 4L);
  }

  @Test
  void stopsHoldingForCallerThatWaitsForEachAnswer() {
    long answerNanos = MILLISECOND;
    for (int count = 0; count < SendSchedule.MAX_IDLE_BATCHES; count++) {
      schedule.recordSchedule(INTERVAL, 0, answerNanos);
      long sendNanos = schedule.scheduleOperation(answerNanos);
      assertThat(sendNanos).isGreaterThan(answerNanos + INTERVAL / 2);
      schedule.recordSend(sendNanos);
      answerNanos += INTERVAL;
    }

    assertThat(schedule.scheduleOperation(answerNanos)).isEqualTo(answerNanos);
    long independentNanos = answerNanos + INTERVAL / 2;
    assertThat(schedule.scheduleOperation(independentNanos)).isGreaterThan(independentNanos);
  }

  private static SendSchedule createSchedule(Duration pause) {
    return new SendSchedule(new BatchInterval(pause), 0);
  }
}

package io.tidemark.node.kv;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReservationQueueTest {
  private static final long GRANT_TIMEOUT_NANOS = 500;

  private final ReservationQueue queue =
      new ReservationQueue(Duration.ofNanos(GRANT_TIMEOUT_NANOS), 0);
  private final List<String> answers = new ArrayList<>();

  @Test
  void grantsOneReservationAtATimeToTheOldestTransaction() {
    addWaiters(30, 10, 20);

    queue.advanceQueue(false, 0);
    queue.advanceQueue(false, 0);
    assertThat(answers).containsExactly("10 GRANTED");

    queue.passReservation(20, 0);
    queue.passReservation(10, 0);
    assertThat(answers).containsExactly("10 GRANTED", "20 GRANTED");
  }

  @Test
  void resumesABlockedReadOnceAtTheUnlockOrAtItsTimeout() {
    long timeoutNanos = ReservationQueue.READ_TIMEOUT.toNanos();
    queue.addBlockedRead(() -> answers.add("first"), 0);
    queue.addBlockedRead(() -> answers.add("second"), 1);
    assertThat(queue.isIdle(ReservationQueue.IDLE_PERIOD.toNanos())).isFalse();

    queue.advanceQueue(true, timeoutNanos);
    assertThat(answers).containsExactly("first");

    queue.resumeReads();
    queue.advanceQueue(true, 2 * timeoutNanos);
    assertThat(answers).containsExactly("first", "second");
  }

  @Test
  void waitsUntilTheKeyIsUnlocked() {
    addWaiters(10);

    queue.advanceQueue(true, GRANT_TIMEOUT_NANOS - 1);
    assertThat(answers).isEmpty();

    queue.advanceQueue(false, GRANT_TIMEOUT_NANOS - 1);
    assertThat(answers).containsExactly("10 GRANTED");
  }

  @Test
  void deadHolderAndAbandonedLockDelayTheQueueOnlyForTheTimeout() {
    addWaiters(10, 20);
    queue.advanceQueue(false, 0);

    queue.advanceQueue(true, GRANT_TIMEOUT_NANOS);
    assertThat(answers).containsExactly("10 GRANTED", "20 GRANTED");

    queue.advanceQueue(true, 2 * GRANT_TIMEOUT_NANOS);
    assertThat(queue.isEmpty()).isTrue();
  }

  @Test
  void onlyTheHolderRenewsTheReservation() {
    addWaiters(10, 20);
    queue.advanceQueue(false, 0);
    queue.renewReservation(10, 1);
    queue.renewReservation(20, 2);

    queue.advanceQueue(false, GRANT_TIMEOUT_NANOS);
    assertThat(answers).hasSize(1);

    queue.advanceQueue(false, GRANT_TIMEOUT_NANOS + 1);
    assertThat(answers).hasSize(2);
  }

  @Test
  void answersEveryRequestOnceWithinThePollTimeout() {
    addWaiters(10, 20, 20);

    queue.advanceQueue(true, ReservationQueue.POLL_TIMEOUT.toNanos());

    assertThat(answers).containsExactly("20 NOT_GRANTED", "10 GRANTED", "20 NOT_GRANTED");
  }

  @Test
  void onlyTheHolderAndOlderTransactionsMayLockTheKey() {
    addWaiters(20);
    queue.advanceQueue(false, 0);
    addWaiters(10);

    assertThat(List.of(5L, 15L, 20L, 25L))
        .map(id -> queue.hasOlderTransaction(id, /* isShared= */ false))
        .containsExactly(false, true, false, true);
  }

  @Test
  void keyIsHotAfterSeveralTransactionsButNotAfterRepeatedRequests() {
    addWaiters(1, 2, 3, 4, 1, 2, 3, 4);
    assertThat(queue.isHot()).isFalse();

    addWaiters(5);
    assertThat(queue.isHot()).isTrue();
  }

  @Test
  void emptyQueueIsIdleAfterTheIdlePeriod() {
    long idleNanos = ReservationQueue.IDLE_PERIOD.toNanos();
    addWaiters(10);
    queue.releaseKey(10, 0);
    queue.advanceQueue(false, idleNanos - 1);

    assertThat(List.of(idleNanos - 1, idleNanos)).map(queue::isIdle).containsExactly(false, true);
  }

  @Test
  void grantsConsecutiveSharedWaitersTogetherAndAnExclusiveOneAtTheUnlock() {
    addWaiters(/* isShared= */ true, 10, 20, 40);
    addWaiters(30);

    queue.advanceQueue(false, 0);
    queue.advanceQueue(false, 0);
    queue.passReservation(20, 0);
    queue.advanceQueue(true, 0);
    assertThat(answers).containsExactly("10 GRANTED", "20 GRANTED");

    queue.advanceQueue(false, 0);
    queue.passReservation(30, 0);
    assertThat(answers).last().isEqualTo("30 GRANTED");

    queue.advanceQueue(false, 0);
    assertThat(answers).last().isEqualTo("40 GRANTED");
    assertThat(queue.isEmpty()).isTrue();
  }

  @Test
  void sharedLockWaitsOnlyForOlderExclusiveWaitersAndMakesNoKeyHot() {
    addWaiters(/* isShared= */ true, 10, 11, 12, 13, 14);
    addWaiters(20);

    assertThat(queue.hasOlderTransaction(15, /* isShared= */ true)).isFalse();
    assertThat(queue.hasOlderTransaction(15, /* isShared= */ false)).isTrue();
    assertThat(queue.hasOlderTransaction(25, /* isShared= */ true)).isTrue();
    assertThat(queue.isHot()).isFalse();
  }

  private void addWaiters(long... ids) {
    addWaiters(/* isShared= */ false, ids);
  }

  private void addWaiters(boolean isShared, long... ids) {
    for (long id : ids) {
      queue.addWaiter(
          id,
          isShared,
          answer -> answers.add(id + (answer.isGranted() ? " GRANTED" : " NOT_GRANTED")),
          0);
    }
  }
}

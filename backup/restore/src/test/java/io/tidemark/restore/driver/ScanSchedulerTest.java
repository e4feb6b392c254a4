package io.tidemark.restore.driver;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMultiset;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ScanSchedulerTest {
  @Test
  void usesThePreferredWorkerUntilItsSlotsAreBusy() {
    var scheduler = new ScanScheduler<>(ImmutableMultiset.of(1, 1, 2, 2));

    assertThat(scheduler.acquireSlot(1)).isCompletedWithValue(1);
    assertThat(scheduler.acquireSlot(1)).isCompletedWithValue(1);
    assertThat(scheduler.acquireSlot(2)).isCompletedWithValue(2);
    assertThat(scheduler.acquireSlot(1)).isCompletedWithValue(2);
    assertThat(scheduler.acquireSlot(1)).isNotDone();
  }

  @Test
  void workerServesItsOwnRequestsBeforeTheOldestOtherRequest() {
    var scheduler = new ScanScheduler<>(ImmutableMultiset.of(1, 2));
    assertThat(scheduler.acquireSlot(1)).isCompletedWithValue(1);
    assertThat(scheduler.acquireSlot(2)).isCompletedWithValue(2);
    CompletableFuture<Integer> olderRequest = scheduler.acquireSlot(1);
    CompletableFuture<Integer> ownRequest = scheduler.acquireSlot(2);

    scheduler.releaseSlot(2);
    assertThat(ownRequest).isCompletedWithValue(2);
    assertThat(olderRequest).isNotDone();

    scheduler.releaseSlot(2);
    assertThat(olderRequest).isCompletedWithValue(2);

    scheduler.releaseSlot(1);
    assertThat(scheduler.acquireSlot(2)).isCompletedWithValue(1);
  }
}

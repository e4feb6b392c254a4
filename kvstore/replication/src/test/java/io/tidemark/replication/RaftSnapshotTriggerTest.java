package io.tidemark.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RaftSnapshotTriggerTest {
  private static final int THRESHOLD_BYTES = 100 << 10;

  @Test
  void countsEmptyEntriesAndStartsOverAfterEachSnapshot() {
    var trigger = new RaftSnapshotTrigger(THRESHOLD_BYTES, () -> false);

    assertThat(countEntriesUntilSnapshot(trigger)).isBetween(75, 125);
    trigger.finishSnapshot();
    assertThat(countEntriesUntilSnapshot(trigger)).isBetween(75, 125);
    assertThat(trigger.recordEntry(2 * THRESHOLD_BYTES)).as("while saving").isFalse();
  }

  @Test
  void defersForALaggingFollowerUpToALimit() {
    var trigger = new RaftSnapshotTrigger(THRESHOLD_BYTES, () -> true);

    assertThat(countEntriesUntilSnapshot(trigger)).isBetween(64 * 75, 64 * 125);
  }

  private static int countEntriesUntilSnapshot(RaftSnapshotTrigger trigger) {
    int entryCount = 1;
    while (!trigger.recordEntry(0)) {
      entryCount++;
    }
    return entryCount;
  }
}

package io.tidemark.restore.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.StateChecksum;
import io.tidemark.catalog.BackupLocation;
import io.tidemark.restore.TestBackup;
import io.tidemark.restore.read.RecoveryTarget;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoadProgressTest {
  private static final int RANGE_COUNT = 1000;
  private static final int MAX_BOUND_BYTES = 200;
  private static final RestoreState INITIAL =
      RestoreState.createInitial(
          new RestoreRequest(
              new BackupLocation("file:///backup", TestBackup.LAYOUT, null),
              new RecoveryTarget.Latest(),
              KeyRanges.ALL),
          null);

  /** Each attempt loads the first 200 remaining ranges in random order, but omits 40 of them. */
  @Test
  void everyInterruptedAttemptSavesProgressWithItsExactChecksum() {
    var random = new Random(1);
    RestoreState saved = INITIAL;
    while (!saved.loadedRanges().equals(KeyRanges.ALL)) {
      KeyRanges loaded = saved.loadedRanges();
      List<Integer> indexes =
          new ArrayList<>(
              IntStream.range(0, RANGE_COUNT)
                  .filter(index -> !loaded.encloses(createRange(index)))
                  .limit(200)
                  .boxed()
                  .toList());
      Collections.shuffle(indexes, random);
      var progress = new LoadProgress(saved);
      indexes.stream()
          .limit(160)
          .forEach(index -> progress.addRange(createRange(index), createChecksum(index)));

      RestoreState next = progress.selectState(MAX_BOUND_BYTES);

      assertThat(next.loadedChecksum().keyCount()).isGreaterThan(saved.loadedChecksum().keyCount());
      assertThat(
              next.loadedRanges().ranges().stream()
                  .mapToInt(range -> range.startKey().size() + range.endKey().size())
                  .sum())
          .isLessThanOrEqualTo(MAX_BOUND_BYTES);
      assertThat(next.loadedChecksum())
          .isEqualTo(
              IntStream.range(0, RANGE_COUNT)
                  .filter(index -> next.loadedRanges().encloses(createRange(index)))
                  .mapToObj(LoadProgressTest::createChecksum)
                  .reduce(StateChecksum.EMPTY, StateChecksum::plus));
      saved = next;
    }
  }

  @Test
  void refusesARangeThatIsAlreadyLoaded() {
    var progress = new LoadProgress(INITIAL);
    progress.addRange(KeyRange.ofUtf8("b", "d"), StateChecksum.EMPTY);

    assertThatThrownBy(() -> progress.addRange(KeyRange.ofUtf8("a", "c"), StateChecksum.EMPTY))
        .hasMessageContaining("already loaded");
  }

  private static KeyRange createRange(int index) {
    return KeyRange.ofUtf8(
        index == 0 ? "" : "%04d".formatted(index),
        index == RANGE_COUNT - 1 ? "" : "%04d".formatted(index + 1));
  }

  private static StateChecksum createChecksum(int index) {
    return new StateChecksum(1, new Random(index).nextLong());
  }
}

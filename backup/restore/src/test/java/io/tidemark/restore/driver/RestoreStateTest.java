package io.tidemark.restore.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.StateChecksum;
import io.tidemark.catalog.BackupLocation;
import io.tidemark.restore.TestBackup;
import io.tidemark.restore.read.RecoveryTarget;
import io.tidemark.restore.scan.ScanTotals;
import org.junit.jupiter.api.Test;

class RestoreStateTest {
  private static final KeyRanges LOW = KeyRanges.of(KeyRange.ofUtf8("", "m"));
  private static final ScanTotals TOTALS = new ScanTotals(1, 2, 3);
  private static final StateChecksum CHECKSUM = new StateChecksum(1, 7);
  private static final RestoreState LOADING =
      RestoreState.createInitial(
              new RestoreRequest(
                  new BackupLocation("file:///backup", TestBackup.LAYOUT, null),
                  new RecoveryTarget.Latest(),
                  KeyRanges.ALL),
              null)
          .beginLoading(TOTALS);

  @Test
  void commitAndAbortExcludeEachOther() {
    RestoreState committing = LOADING.beginCommit(KeyRanges.ALL, CHECKSUM);
    assertThat(committing.beginAbort()).isEqualTo(committing);
    assertThatThrownBy(() -> LOADING.beginAbort().beginCommit(KeyRanges.ALL, CHECKSUM))
        .hasMessageContaining("being aborted");
  }

  @Test
  void slowerCommandCannotUndoTheCommit() {
    RestoreState committing = LOADING.beginCommit(KeyRanges.ALL, CHECKSUM);

    assertThat(
            committing
                .beginLoading(ScanTotals.EMPTY)
                .saveProgress(LOADING.addLoaded(LOW, CHECKSUM)))
        .isEqualTo(committing);
  }

  @Test
  void resumedRestoreKeepsTotalsAndCountsEachRangeOnce() {
    RestoreState resumed =
        LOADING
            .addLoaded(LOW, CHECKSUM)
            .beginLoading(ScanTotals.EMPTY)
            .addLoaded(LOW.complement(), CHECKSUM);

    assertThat(resumed.totals()).isEqualTo(TOTALS);
    assertThat(resumed.loadedRanges()).isEqualTo(KeyRanges.ALL);
    assertThat(resumed.loadedChecksum()).isEqualTo(new StateChecksum(2, 14));
    assertThatThrownBy(() -> resumed.addLoaded(LOW, CHECKSUM))
        .isInstanceOf(IllegalArgumentException.class);
  }
}
